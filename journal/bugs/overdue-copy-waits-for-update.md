# An overdue copy waited behind an update without a deadline

- **Found by** the fault check's `power` scenario, in two of three runs. A member with three devices and a full quota got copies of its direct texts up to 120 s late.
- **Cause.** No message is queued for the devices' channel while another is pending, which makes batches. Texts overtook that pending message, and nothing promoted it, because it had no item with a deadline.
- **Fix.** Overdue items ignore that rule. They already have their own limit of one id per epoch.
- **Cost.** The update still waits for the end of the backlog.
- **Test.** `overdue_copy_does_not_wait_for_a_pending_update`.
