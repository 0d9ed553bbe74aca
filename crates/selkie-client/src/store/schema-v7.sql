-- Takes the phone's database from version 6 to version 7.

-- Reservations and the outbox.

-- The device and the member.

-- A credential that a network's issuer may have spent on the member's keys, until the voucher is stored.
CREATE TABLE credentials (network_id BLOB PRIMARY KEY, credential TEXT NOT NULL) STRICT;
INSERT INTO credentials SELECT network_id, credential FROM device, member WHERE credential IS NOT NULL;
ALTER TABLE member DROP COLUMN credential;
DELETE FROM cache WHERE name = 'has_proxy_refused';

-- Channels and received messages.
