# Lifetimes followed the phone's clock, and outlasted the acceptance

**Found by** model-run tests of files, of the known bugs, and of a record of clients' requests with clock steps.

**Symptoms.**
- After a correction of ten minutes, a text with a lifetime of 5 s was sent 20 s later, and one with 300 s expired.
- A file's message was accepted three days after its upload, when its parts were gone, because the clock had lost those days.
- An accepted text with a lifetime, or a file after two days, expired when a late rotation or a new inbox had to repeat it.

**Cause.** All deadlines were times of the phone's clock, which the sender compared before it had measured the offset. The acceptance kept them.

**Fix.** A file's deadline is a network time. Its acceptance extends that to the end of its parts, and clears any lifetime. An expiry waits for the network time, or 15 s.

A lifetime cannot be a network time, because the stored offset is wrong if the clock was set before the call. The row keeps the time of the call instead. After a step there are two
candidates for the elapsed time, one by each clock, and the smaller one that is not negative counts.

**Cost.** Without a connection, an expiry is reported up to 15 s later.

**Limit.** If a message waits for longer than the step, both candidates are possible, and its lifetime can grow by the step. A clock that jumps ahead and finds no relay in 15 s still ends a lifetime early.

**Tests.** `clock_steps` of `selkie-client`, in the store's tests and the core's.
