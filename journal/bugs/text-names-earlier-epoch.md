# A text names its predecessor of an earlier epoch

**Found by** a model's reading of the stamp. The 21st text of a burst named the 20th, so any subscriber could link two epochs of one member.

**Cause.** The reference was a hash of the predecessor's content, which is the same in every epoch.

**Fix.** [Numbers that hold for one epoch](../message-order.md#across-epochs). Across a boundary the sender keeps the order.

**Tests.** `text_does_not_refer_to_its_predecessor_of_an_earlier_epoch`, `retry_in_a_later_epoch_has_no_position_and_no_successor` and `burst_keeps_its_order_across_an_epoch_boundary`.
