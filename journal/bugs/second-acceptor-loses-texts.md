# The second user of an invite code lost accepted texts

**Found by** a model-run test of contacts, in three orders of plain calls. Nobody was told of any loss.

| Before the second acceptor was confirmed, the inviter | Cause | Fix |
|---|---|---|
| Blocked the first | That deleted all requests of the invite | A bound invite keeps its requests. New pairs are held and not listed, so the blocked person cannot return, and an approval on another device still finds them. |
| Removed the first | That erased the code's key, under which the second still wrote | With another acceptor, the removal splits the invite, closes it, and removes only the first one's record |
| Changed the inbox | No request kept the code's inbox open | The approval reopens that inbox, and asks for the texts to it once more, in case they have expired |

**Cost.** A closed invite keeps its key, which also opens the removed person's introductions while the network retains them. An invite with one acceptor is erased as before.

**Rejected.** Keeping the inbox open for each request would let a stranger undo its change.

**Tests:** the first three of `store/contacts/tests/deliveries.rs`.
