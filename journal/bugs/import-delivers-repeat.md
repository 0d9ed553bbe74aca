# An imported device delivered a text that was read before the export

**Found by** the model test of the phone. A sender was killed before the acceptance, and repeated its text in the next epoch.

**Cause.** An identity code had no read marks for the epochs that it called read, but the repeat lies in a later one.

**Fix.** The code also has the marks of each chat's latest 128 messages.

**Cost.** Up to 5 KB of code per channel. All retained marks would make the code of a busy group hundreds of kilobytes, so the repeat of an older text is still shown again.

**Test.** `imported_device_does_not_deliver_the_repeat_of_a_text_that_was_read`.
