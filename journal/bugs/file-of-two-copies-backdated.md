# A file that a home and its copy both sent arrived as backdated

**Cause.** A text is dated once, so a second time shows a replay or a lying sender. A file's message is dated when its upload ends, and each home
has its own upload.

**Fix.** A receiver that has seen two different signed descriptors of one file takes the earlier time, and marks nothing. Only the sender can sign a
second one, so another subscriber's replay of a single upload is still marked. A time of over a minute before its epoch is marked in any case.

**Rejected.** Dating a file at `send_file` gives both homes one time, but every upload of over two minutes would be backdated. Stopping the
copy's upload at the original's echo does not help when both upload at once.

**Test:** `file_that_a_home_and_its_copy_both_send_is_not_backdated` and `replay_of_a_file_with_another_time_is_backdated`.
