# The relay's modules, and what its roles share

## Problem

`Context` had 31 fields, and 13 of them passed values from one component to another: the store left its repair backlog there for the
proxy, and the validator its answers for the coordinator. Roles also imported each other. Nobody could tell from a role's files what it
depended on, which stood in the way of moving work to other threads.

## Result

| | Before | After |
|---|---|---|
| Fields of `Context` | 31 | 18 |
| Of those, values between components | 13 | 0 |
| Pairs of sibling modules that import each other, descendants included | 20 | 0 |
| Pairs of files that import each other, without parent and child | 17 | 0 |
| The reconciler's collections by epoch, beside its jobs and schedule | 7 | 1, and a snapshot for reads |

`tests/architecture.rs` also forbids longer cycles, and imports between roles. It found two new cycles within its first hour.

## Choices

- **Layers.** `network` is below `common`, because `Context` owns the peers. The clock's records need `Context`, so they moved up.
  What two roles must agree on is in `roles/shared`: some of it needs the chain, and so cannot be in `common`.
- **Task results.** An enum of all roles' completions made the lowest layer import every role. Declaring it in the crate root would
  only have hidden that cycle. A result is now a `Box<dyn Any>`, which costs one allocation per task. `relay/completions.rs` has the
  marker trait's implementations beside the routes, so a type that is missing there does not compile.
- **Status.** The store's status changes only at its timeout, so the router copies it to the proxy then. Passing a reference instead
  would have changed the signature of every role's timeout.
- **A lost disk** can be shown to the validator or to the store first. The router compares the two after each event, and tells the other.
- **Snapshots.** Roles get `&Chain` and a `ReadOnly<Peers>`. Tasks get `Arc`s of the directory, the keys and the signature checker, and a `StoreView`.
  A copy-on-write `Arc<Peers>` was dropped on paper: it costs an atomic operation per frame, and no stateless work needs the peers.
- **The reconciler.** Sharing the whole map with read tasks would copy thousands of epochs at each step of a repair. Reads get only the
  epochs with defects. Jobs stay in their own map, because each start counts them.
- **The test** scans paths in the source instead of parsing it with `syn`. It needs no dependency, and takes 0.1 s.

## Cost

`message_cost --short` (20 relays, 1,000 messages/s), release builds with and without the three commits, in CPU seconds on a busy machine:

| Method | Before | After | Ratio of the sums |
|---|---|---|---|
| Alternately, on three cores | 56.2, 56.7, 58.1 | 55.5, 64.1, 62.3 | 1.06 |
| Side by side on one core each, swapping cores | 49.9, 48.8, 50.0, 51.5, 51.9, 52.4 | 48.2, 50.2, 50.4, 49.8, 53.1, 54.8 | 1.007 |

The first series looked like a slowdown, but other work changed between its runs. Side by side, the pairs range from 0.97 to 1.05.
The machine has no instruction counter, so a difference of 2% would not show.
