-- Takes the phone's database from version 6 to version 7.

-- Reservations and the outbox.

-- The device and the member.

-- Channels and received messages.
