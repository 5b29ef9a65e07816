//! Files as people save them read like a clean file, or fail with the cause.

use xorcast_csv::{CsvError, CsvReader, IdIndex, escape_text, is_formula};

fn read_weights(text: &[u8]) -> Result<Vec<(String, f64)>, CsvError> {
    CsvReader::new(text, "weights.csv", &["clip_id", "weight"])?
        .reject_totals("clip_id", "weight")
        .map_rows(|row| Ok((row.parse_field("clip_id")?, row.parse_field("weight")?)))
}

#[test]
fn saved_variants_read_like_the_clean_file() {
    for text in [
        "clip_id,weight\ngoal,1.5\n進球,2\n",
        "\u{feff}clip_id,weight\r\ngoal,1.5\r\n進球,2",
        "clip_id,weight\rgoal,1.5\r進球,2\r",
        "Clip ID;WEIGHT\ngoal;1,5\n進球;2\n",
        "clip_id;weight\ngoal;150%\n進球;200,00\u{a0}%\n",
        "sep=;\nclip_id;weight\ngoal;1.5\n進球;2\n",
        "weight\tnote\tclip-id\n1.5\ta, b\tgoal\n2e0\t\t進球\n",
        "Forecast, week 3\n,\n\n\"clip_id\", weight,,\n goal , 1.5,,\n,,,\n\n\"進球\",2,,,\n",
    ] {
        let expected = [("goal".to_owned(), 1.5), ("進球".to_owned(), 2.0)];
        assert_eq!(read_weights(text.as_bytes()).unwrap(), expected, "{text:?}");
    }
}

#[test]
fn errors_name_the_cause() {
    let cases: [(&[u8], &str); 8] = [
        (b"", "no header row with the columns clip_id, weight"),
        (b"clip_id,wieght\n", "no header row with the columns weight;"),
        (b"clip_id,weight,Weight\n", "line 1: the column weight appears twice"),
        (b"Title\nclip_id,weight\ngoal,high\n", "line 3: weight is \"high\""),
        (b"clip_id,weight\ngoal,NaN\n", "expected a finite number"),
        (b"clip_id,weight\ngoal,1,5\n", "line 2: the row has 3 fields; the header has 2"),
        (b"clip_id,weight\ngoal,\"1,500\"\n", "without digit grouping"),
        (
            b"clip_id,weight\ngo\xe4l,1\n",
            "line 2: the file is not UTF-8, as \"go\u{fffd}l\" shows; in a spreadsheet, save",
        ),
    ];
    for (text, expected) in cases {
        let message = read_weights(text).unwrap_err().to_string();
        assert!(message.contains("weights.csv") && message.contains(expected), "{message}");
    }
}

#[test]
fn integers_accept_only_unambiguous_grouping() {
    let parse = |text| <u64 as xorcast_csv::Field>::parse_text(text, true);
    assert_eq!(["1500000", "1500000.0", "1,500,000", "1.500.000", "1 500 000"].map(parse), [Some(1_500_000); 5]);
    assert_eq!(["1.500", "1,500", "1,500.000", "1.5E+06", "-1"].map(parse), [None; 5]);
}

#[test]
fn thousands_point_beside_a_decimal_comma_is_rejected() {
    let read_weights = |text: &str| {
        CsvReader::new(text.as_bytes(), "f", &["id", "weight"])?.map_rows(|row| row.parse_field::<f64>("weight"))
    };
    let message = read_weights("id;weight\na;4.000\nb;2,5\n").unwrap_err().to_string();
    assert!(message.starts_with(r#"f, line 3: the file has both "2,5" and "4.000""#), "{message}");
    for rows in ["id,weight\na,1.200.000\nb,4.000", "id;weight\na;4,000\nb;1,200.5"] {
        assert!(read_weights(rows).unwrap_err().to_string().contains("the file has both"), "{rows}");
    }
    assert_eq!(read_weights("id;weight\na;4.125\nb;2.5\n").unwrap(), [4.125, 2.5]);
}

#[test]
fn totals_row_needs_both_the_label_and_the_sum() {
    let read_rows = |rows| read_weights(format!("clip_id,weight\n{rows}").as_bytes());
    for rows in ["a,0.1\nb,0.2\nTotal,0.3", "a,2\nSUMME:,2", "a,1\nb,2\nGrand total,3", "a,1\nb,2\nSubtotal,3\nc,4"] {
        assert!(read_rows(rows).unwrap_err().to_string().contains("is a totals row"), "{rows}");
    }
    for rows in ["a,1\nb,2\nTotal,4", "a,1\nb,2\nsummary,3", "total-1,5\ntotal-2,5", "Total,0"] {
        assert_eq!(read_rows(rows).unwrap().len(), rows.lines().count());
    }
}

#[test]
fn exact_id_precedes_a_normalized_one_and_an_ambiguous_id_is_not_found() {
    let indexes = IdIndex::from_iter(["a", " a", "caf\u{e9} 1"]);
    let actual = ["a", " a", "a ", " cafe\u{301}\u{a0}1"].map(|id| indexes.find_index(id));
    assert_eq!(actual, [Some(0), Some(1), None, Some(2)]);
}

#[test]
fn error_names_the_first_line_of_its_row_with_any_line_ending() {
    for ending in ["\n", "\r\n", "\r"] {
        for (text, line) in [
            ("clip_id,weight\na,x", 2),
            ("clip_id,weight\na,1\n\n\nb,x\n", 5),
            ("Title\n\nclip_id,weight,note\na,1,\"two\nlines\"\nb,x,\"two\nlines\"\n", 6),
            ("\n\nclip_id,weight,weight\n", 3),
            (&format!("clip_id,weight\n{}b,x\n", "a,1\n".repeat(50_000)), 50_002),
        ] {
            let message = read_weights(text.replace('\n', ending).as_bytes()).unwrap_err().to_string();
            assert!(message.contains(&format!("line {line}:")), "{ending:?}: {message}");
        }
    }
}

#[test]
fn escaped_text_starts_no_formula_and_reads_back() {
    for text in ["=1+1", "+1", "-x", "@SUM(A1)", "＝1", "'=1", "''-", "'tis", "a=b"] {
        let escaped = escape_text(text);
        assert!(!escaped.starts_with(['=', '+', '-', '@', '＝']), "{escaped}");
        assert_eq!(read_weights(format!("clip_id,weight\n{escaped},1").as_bytes()).unwrap()[0].0, text);
    }
}

#[test]
fn signed_numbers_and_names_are_not_formulas() {
    assert_eq!(["=a", " =1", "+1+1", "-2-3", "@SUM(A1)", "-cmd|x!A0"].map(is_formula), [true; 6]);
    assert_eq!(["-7", "+1.5", "-dQw4_9W", "@club/goal", "'=1", "a=b"].map(is_formula), [false; 6]);
}

#[test]
fn decimals_accept_only_unambiguous_grouping() {
    let parse = |text| <f64 as xorcast_csv::Field>::parse_text(text, false);
    assert_eq!(["1,240.5", "1.240,5", "1\u{a0}240,5", "124,050.00%"].map(parse), [Some(1240.5); 4]);
    assert_eq!(["1,240,000", "1.240.000", "1 240 000"].map(parse), [Some(1_240_000.0); 3]);
    assert_eq!(["1,240", "1,240%", "1,24.5", "1,240.5.0", "12 5", "1.5%%"].map(parse), [None; 6]);
}

#[test]
fn unclosed_quote_swallows_no_row() {
    for rows in ["a,1,\"x\nb,2,y\n", "a,1,\"x\nb,2,\"y\"\n", "a,1,\"x\nb,2,\"y\nc,3,z", "a,1,\"x"] {
        let message = read_weights(format!("clip_id,weight,title\n{rows}").as_bytes()).unwrap_err().to_string();
        assert!(message.contains("weights.csv: line 2 opens a quote that is not closed"), "{rows:?}: {message}");
    }
    let text = "clip_id,weight,title\na,1,\"two\n\"\"lines\"\"\"\nb,2,a 5\" gap\n";
    assert_eq!(read_weights(text.as_bytes()).unwrap().len(), 2);
}

#[test]
fn either_decimal_mark_shows_that_the_other_groups_digits() {
    for (separator, decimal, grouped) in [(';', "2.5", "4,000"), ('\t', "1 240,5", "4.000")] {
        let read_pair = |weight| {
            let text = format!("clip_id|weight\nsave|{decimal}\ngoal|{weight}").replace('|', &separator.to_string());
            read_weights(text.as_bytes())
        };
        assert!(read_pair(grouped).unwrap_err().to_string().contains("one decimal mark"));
        assert_eq!(read_pair("4000").unwrap()[1].1, 4000.0);
    }
}

#[test]
fn percent_sign_and_exponent_are_no_digits_of_a_group() {
    for (text, expected) in [("6,25%", 0.0625), ("12,5 %", 0.125), ("1,5e3", 1500.0)] {
        let weights = read_weights(format!("clip_id;weight\nsave;12.5\ngoal;{text}").as_bytes()).unwrap();
        assert_eq!(weights[1].1, expected, "{text}");
    }
}

#[test]
fn period_before_three_digits_is_ambiguous_beside_integers_and_semicolons() {
    let read_rows = |rows: &str| read_weights(format!("clip_id;weight\n{rows}").as_bytes());
    let message = read_rows("a;1.500\nb;900").unwrap_err().to_string();
    assert!(message.ends_with("line 2: weight is \"1.500\", which is ambiguous; write 1500 or 1,500"), "{message}");
    for rows in ["a;1.500\nb;900\nc;0.250", "a;1.500\nb;900.000", "a;1,500\nb;900"] {
        assert_eq!(read_rows(rows).unwrap()[0].1, 1.5, "{rows}");
    }
}

/// See journal/bugs/tab-separated-period-misread.md.
#[test]
fn period_before_three_digits_is_ambiguous_beside_integers_with_tabs_and_bars() {
    for separator in ["\t", "|"] {
        let read_rows = |rows: &str| read_weights(format!("clip_id;weight\n{rows}").replace(';', separator).as_bytes());
        let message = read_rows("a;1.500\nb;900").unwrap_err().to_string();
        assert!(message.ends_with("which is ambiguous; write 1500 or 1.5000"), "{message}");
        for rows in ["a;1.5000\nb;900", "a;1.500\nb;900\nc;0.250", "a;1.500\nb;900.000"] {
            assert_eq!(read_rows(rows).unwrap()[0].1, 1.5, "{rows}");
        }
    }
}
