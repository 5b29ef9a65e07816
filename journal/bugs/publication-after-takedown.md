# A repeated `publish` of a directory publishes taken-down clips again

State: disproved

This was a lead of an independent model tester. It happens, and is intended: `publish` is the only command that reverses a takedown, as in 0.3.0. A clip keeps its weight for that purpose, and
the errors about truncated files advise a takedown before the publication. A directory stands for its files. Only a takedown [during the command](write-undoes-takedown.md) fails it.

The command now names such clips in a warning before its upload, and the manual states the rule.

**Test.** `editor::concurrency::publication_after_a_takedown_succeeds_with_a_warning` (system).
