# Totals rows and identifiers in input files

A script rewrote nine sample inputs in 396 ways in which people and spreadsheets save files: the four workload files, a
seat map, a forecast, the cluster configuration and two secrets files. Each variant had to give the clean file's result
or an error with the cause.

| Failure | Change |
| --- | --- |
| A seat map's totals row became a seat, because the sum of the cells was a valid cell | The rule of clips.csv moved into the CSV reader, and applies to seat maps and forecasts |
| A seat with a no-break space was imported under a name that looks the same but differs | Seats are normalized at import and at lookup |
| Decomposed accents made a clip unknown, with an error that showed the apparently right ID | References match exactly, or else by a unique normalized form |
| A forecast without rows and an empty origin token were accepted | Both are errors |

CRLF line ends reach the PEM text in TOML files; a cluster ran with such files. Integers with exponents stay rejected,
because a spreadsheet that writes them can have dropped digits.

## Totals rows

The sum alone would reject the sizes 1, 2, 3, and the label alone a clip named `Total`, so the rule needs both. Its first
version matched a substring and accepted a sum of one row, which would reject two clips of one size named `total-1` and
`total-2`. The row is an error and is not skipped, because a wrong guess would silently remove a clip. A label outside
the list of 15 words is still read as data.

## IDs in result files

An independent reader compares IDs as text. Trimming made the results name clips that the workload did not have, and
made two IDs that differ in spaces collide. Never trimming would reject a workload in which only one file is padded. IDs
are therefore kept as written if events.csv agrees with clips.csv, and are trimmed otherwise.

| Option for negative phone IDs | Consequence |
| --- | --- |
| A signed or 128-bit `PhoneId` | Changes the wire and stored formats for a property of workloads |
| Renumbering the phones | Changes every seeded result, and node logs would match no ID |
| **Two's complement, and a table of the IDs whose text differs** | -1 and 2^64 - 1 cannot be in one workload, which is an error. The table also keeps leading zeros |
