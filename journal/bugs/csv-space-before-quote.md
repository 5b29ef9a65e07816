# A space before a quote misread a CSV row

State: fixed

An independent model tester (editor) wrote `goal, "Smith scores, 1:0"`. The title became `"Smith scores`, and with quoted column names a weight was dropped, with status 0.

## Cause

The parser recognizes a quote only as a field's first byte, and fields were trimmed after it. It also removes the quotes of `"Best" goal`, which dropping the space alone
would have extended to `goal, "Best" goal`.

## Fix

The filter that already rejected unclosed quotes now rewrites each field that starts with one, for the header's search too. Spaces around the quotes go, and a field with text
after its quotation keeps the quotes. The filter copies each field once more; that cost was not measured.

## Test

`crates/xorcast-csv/tests/quotes.rs`; all three tests failed without the fix. The reproduction exits with 0, with and without its trigger.
