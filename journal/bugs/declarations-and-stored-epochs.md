# An entry undid a declaration, and `placement` hid two risks

A test of the operator's procedures on real processes found these.

**An entry undid a declaration.** A relay's `entry.toml` named one owner, and the operator corrected it with `roster declare`. The next
`roster admit` of that file, which a change of address requires, put the old label back without a word. So did `network restore`, which admits its replicas.
The owner's relays could then share groups again, and `placement` reported no shortfall.

Letting the roster always win would ignore a volunteer who has moved to another provider and updated the entry. Nothing tells which label is newer, so
`roster admit` refuses the contradiction until `--owner` or `--provider` decides it. A restore must not stop over a label, so it keeps the roster's.

**Tests:** `restore_keeps_a_declaration_that_an_entry_contradicts`, `messages_flow_across_a_change_of_the_layout_and_of_owners`.

**`placement` judged only the current seats.** A declaration and the start of the seat table move no stored message. The line said that every limit holds,
while one owner kept up to seven seats of a group for the whole retention. On an upgraded network of 20 relays, wiping that owner's seven then lost 3 of 72 messages of 0.3.0.
It now applies today's domains to the groups of the retained epochs. It leaves out departed
stores and their successors, which differ in each epoch.

**It ignored the replicas' providers.** Three replicas at one provider stop the registry with that provider's outage, and messages a lease later.

**Tests:** `report_names_a_write_quorum_of_past_epochs_until_they_expire`, `report_names_a_provider_with_three_replicas`.
