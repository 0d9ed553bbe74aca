# A wrong network file locked an empty home

Found by a model-run test of the clients. After one failed `identity import` or `register` with another network's file, the home
refused the correct file.

**Cause.** `Client::create` bound the database to its network for good.

**Fix.** `Client::create` moves a database that has no registration, reserved credential, voucher or message to the new network. It
keeps the keys and channels, and drops the cache and times. A client of the former network may still be open, so each write and each
read of the member checks the network. The database changes before the file, so a repeated call completes an interrupted one.

**Cost.** One query for each of those checks. A credential whose request got no answer may be spent, so that home keeps its network.

**Tests.** `home_takes_another_network_unless_it_may_hold_a_stake` and
`client_of_the_former_network_can_neither_store_nor_load_a_member` fail without the fix.

**Open.** The home also keeps its network if every connection to the issuer was refused, although that code never left:
`known_issue_home_keeps_a_network_whose_issuer_has_refused_every_connection`. Releasing the code then was not tried. It is unsafe while the home does not record
whether an earlier call or another process has sent it.
