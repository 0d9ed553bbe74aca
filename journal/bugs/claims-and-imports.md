# Three regressions of the readers' claims and Python's dispatcher

Found by a model-run test of those two fixes. None loses a message.

**Root's first command locked the owner out of an upgraded home.** It created `inbox.lock` as root's. Root now gives an empty lock
file to the directory's owner, unless it is a link. The script then passed. Test: `lock_file_belongs_to_the_owner_of_the_home`,
which shows the bug only when it runs as root.

**A second import of `selkie` hung.** The library has one queue of continuations, and each import had its own table of handles.
Imports now share the table. The script then passed. Test: `check_second_import` in `exchange.py`.

**A forked worker keeps the claim of an app that has ended.** It was [fixed later](forked-child.md). A claim is a lock on an
open file description, which a fork shares. The message is delivered once the worker ends. Locks that belong to the process
would end it, but any close of that file in the process drops those, as an app's copy of its home would. Closing the descriptor
in a `pthread_atfork` handler has no such flaw. Test: `check_forked_child_keeps_no_claim` in `exchange.py`.
