# One damaged sector in an open download made its request late

State: fixed

An independent model tester (clients) changed one sector of the file of an open download. With an idle origin of 12 Mbit/s, the request for 6 MB took 20.9 s instead of 4.1 s.

**Cause.** When the whole file did not match its hash, the phone discarded the file and all of its symbols. The request then needed two clips, but the planner grants 1.5, so the rest waited for the final fetch.
Damage in a symbol log likewise discarded all symbols of its segment.

**Fix.** The phone decodes the new file from the symbol logs that it still has, without a fetch. If a stripe of verified symbols does not match its hash, the log's checksums locate the damaged symbols, and only those are replaced.
The tester's script completes in 4.1 s, as it does without damage.

**Cost.** A second decoding of the clip after the damage. A segment is still collected again if one stripe of its log is damaged twice, so that a failing disk ends the request.
A repeated request for a damaged completed clip has no logs, and downloads the segment again.

**Tests.** `file_that_changes_during_the_download_completes_in_a_new_buffer`, `damage_in_a_symbol_log_costs_only_its_symbols` and `damage_in_both_the_file_and_its_symbol_log_costs_only_the_damaged_symbols` failed without the fix.
The first one had asserted the second download.
