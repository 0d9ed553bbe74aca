# A leaver with a full disk could not hand its last epoch over

Found by a model-run test of the operator's tools: running leavers with full disks were shown as `missing`, and an epoch counted as lost.

**Cause.** A store listed a frozen epoch only from its index on disk, which a full disk refuses.

**Fix.** If the index cannot be written, the store lists the epoch from memory. It then does not count as intact, so the successors
merge all stores. `network status` also adds the id to a removed relay whose name another relay has taken, which the same test found.

**Tests.** `leavers_whose_disks_are_full_hand_their_last_messages_over` and `departed_relay_is_not_mistaken_for_a_new_one_of_its_name`
fail without the fixes. `successor_without_room_reports_no_handover_until_it_has_room` covers the other side. Neither fix was rerun on real processes.
