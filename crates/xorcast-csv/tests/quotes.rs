//! Quotes as people type them.

use xorcast_csv::{CsvError, CsvReader};

fn read_titles(text: &str) -> Result<Vec<String>, CsvError> {
    CsvReader::new(text.as_bytes(), "clips.csv", &["clip_id", "title"])?.map_rows(|row| row.parse_field("title"))
}

#[test]
fn spaces_around_a_quoted_field_are_ignored() {
    for (text, expected) in [
        ("clip_id, title\ngoal, \"The opening goal\"\n", "The opening goal"),
        ("clip_id, title, notes\ngoal, \"Smith scores, 1:0\" \n", "Smith scores, 1:0"),
        ("\u{feff} \"clip_id\" , \"title\"\n\"goal\",\t\"A \"\"B\"\"\"", "A \"B\""),
        ("clip_id;title\ngoal;\u{a0}\"a;\nb\" ;", "a;\nb"),
        ("clip_id\tnotes\ttitle\ngoal\t\t \"a\"", "a"),
    ] {
        assert_eq!(read_titles(text).unwrap(), [expected], "{text}");
    }
}

#[test]
fn quotation_within_a_field_keeps_its_quotes() {
    for title in ["\"Best\" goal", "\"Smith, J.\" scores", "\"A\" or \"B\"", "A 5\" screen", "The \"best\""] {
        for space in ["", " "] {
            assert_eq!(read_titles(&format!("clip_id,title\ngoal,{space}{title}\n")).unwrap(), [title]);
        }
    }
}

#[test]
fn unclosed_quote_after_a_space_names_its_line() {
    let error = read_titles("clip_id,title\na,\"b\nc\"\ngoal, \"Goal\nsave, \"Save\"\n").unwrap_err();
    assert!(error.to_string().contains("line 4 opens a quote"), "{error}");
}
