# A replacement fanout showed the subscriber's region

**Found by** the work on [fanouts from every region](../fanout-regions.md#fanouts-that-ignore-the-phones-region), which left this case.

**Cause.** A fanout that failed during its epoch was replaced in the phone's region or its nearest hub. A store saw that region beside the tag, and a
lying proxy could provoke the replacement in every epoch.

**Fix.** Every phone draws its replacements from the same three hubs. Three draws that ignore the phone were built, and run in the failover simulation:

| Replacement from | Own region and hub | Every region | The largest hub | **All three hubs** |
|---|---|---|---|---|
| p99 while a tenth crash, seeds 1 and 22, limit 600 ms | 520, 550 | 560, 572 | 522, 529 | 520, 530 |
| Worst second of an isolation, seeds 1, 6, 10 and 37, limit 1,500 ms | 1,487, 1,330, 1,250, 1,350 | **1,564**, 1,420, 1,300, **1,610** | 1,490, 1,466, 1,320, 1,390 | 1,487, 1,400, 1,260, 1,370 |
| Worst second of a pause, seeds 1 and 27 | 1,470, 1,190 | 1,470, 1,350 | 1,440, 1,320 | 1,440, 1,240 |
| p99 while a hub crashes | 910 | 1,049 | 910 | 970 |

**Cost.** Up to 70 ms in a fault's worst second. The hubs carry all replacements until the epoch ends, instead of over half.

**Test.** `replacement_fanouts_are_drawn_from_all_hubs_alike_and_spare_coordinators`. The known issue's test required every region, which hides no
more than the hubs do. The case did not run on real processes.
