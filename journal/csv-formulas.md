# Text that a spreadsheet evaluates

A workload with the clip ID `=1+1` gave result files in which a spreadsheet computes that field. The same holds for `+`, `-`
and `@`, and `=HYPERLINK(...)` or `-cmd|...` do harm.

Two kinds of file repeat users' text. An **export** is for people and for our own import, so it gets the usual apostrophe.
Text that already looks escaped gets a second one, which makes the import exact, whether or not a spreadsheet has kept the apostrophe.

A **result file** is joined with its workload by exact ID, also by other programs.

| Option | Outcome |
| --- | --- |
| Escape the ID | Every independent reader fails to find it in clips.csv |
| Quote the field | Spreadsheets evaluate quoted fields too |
| Reject every ID that starts with one of the four characters | 1 in 64 base64url IDs starts with `-`, so almost every real catalog of 600 would be rejected |
| Reject only IDs with `=`, an operator or a call (chosen) | No result holds a computation. `-dQw4_9W` stays verbatim, and a spreadsheet shows `#NAME?` for it |

## Line numbers

With CRLF an error named the line before. The first guess was an off-by-one in our code; the parser in fact stamps a record with
the position at which it began to read, which is before the pending LF and before any empty lines, and it does not count a lone CR.
The reader now converts line endings first, and counts back from the record's end.
