# A device that came online missed another device's changes of the last 90 s

**Found by** the model-run fix of [the order of reads](control-records-before-messages.md), which had left it open. A laptop that started just after the phone's rotation wrote under the former secret.

**Cause.** The wait covered only frozen epochs. Later ones arrive through the subscription, whose replay has no end marker.

**Fix.** A home that may have another device also reads the unfrozen epochs from the stores when it comes online, as `wait_until_caught_up` does. It sends and shows nothing until so many have answered
that one of them has each accepted message. The timeouts of 3 s and 15 s stay.

**Cost.** Such a home reads up to two more epochs of all its channels at each start, from four stores each. Its first share waits for those answers, while the proof and the reservation go on.
An online text waits for nothing.

**What remains.** A change that is accepted after that read reaches the device like any message, so a send can precede it by one delivery time.

**Test.** `returning_device_follows_a_rotation_of_the_open_epoch_while_any_relay_is_silent`.
