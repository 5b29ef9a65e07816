//! Reads UTF-8 CSV files as people and spreadsheets save them.
//!
//! The header is the first row that names every required column, with any of the separators `,`, `;`, tab and `|`.
//! Rows above it, empty rows, unknown columns, a byte order mark and spaces around fields are ignored. Column names
//! match in any letter case, with a space or a hyphen for an underscore. Every error names the file and the line.

mod field;
mod formula;
mod identifier;
mod line_ending;
mod period;
mod quotes;
mod totals;

use std::cell::{OnceCell, RefCell};
use std::fs::File;
use std::io::{Chain, Cursor, Read};
use std::path::Path;

use csv::{ByteRecord, ReaderBuilder, StringRecord};
use serde::de::DeserializeOwned;

pub use field::Field;
pub use formula::{escape_text, is_formula, unescape_text};
pub use identifier::{IdIndex, normalize_id};
use line_ending::LineFeedReader;
use period::PeriodCheck;
use quotes::QuoteChecker;
use totals::TotalsCheck;

/// The header must end within this many bytes of the start of the file.
pub const MAX_PREAMBLE_BYTES: u64 = 64 * 1024;
const ENCODING_ADVICE: &str = "in a spreadsheet, save it as \"CSV UTF-8\"";
const DECIMAL_MARKS: [char; 2] = ['.', ','];
const SEPARATORS: [u8; 4] = *b",;\t|";

#[derive(Debug, thiserror::Error)]
pub enum CsvError {
    #[error("cannot read {name}: {cause}")]
    Read { name: String, cause: csv::Error },
    #[error("{name} has no header row with the columns {}; expected a UTF-8 CSV file ({ENCODING_ADVICE})", columns.join(", "))]
    MissingColumns { name: String, columns: Vec<String> },
    #[error("{name}, line {line}: {message}")]
    InvalidRow { name: String, line: u64, message: String },
}

/// The preamble, the rest of the file, and an LF that ends the last row.
type Input<R> = QuoteChecker<Chain<Chain<Cursor<Vec<u8>>, LineFeedReader<R>>, &'static [u8]>>;

/// Yields the rows below the header, one at a time.
pub struct CsvReader<R> {
    reader: csv::Reader<Input<R>>,
    row: Row,
    totals_check: Option<TotalsCheck>,
}

/// A row that has at least one non-empty field.
#[derive(Default)]
pub struct Row {
    name: String,
    separator: u8,
    /// The first line of the row, from 1.
    line: u64,
    header: StringRecord,
    record: StringRecord,
    /// For each of [`DECIMAL_MARKS`], the file's first number that shows it to be a thousands separator.
    grouping_numbers: [OnceCell<String>; 2],
    /// For each, the file's first number in which it can be either, such as `4.000`.
    ambiguous_numbers: [OnceCell<String>; 2],
    period_check: RefCell<PeriodCheck>,
}

impl CsvReader<File> {
    pub fn open(path: &Path, required_columns: &[&str]) -> Result<Self, CsvError> {
        let name = path.display().to_string();
        Self::new(File::open(path).map_err(|error| make_read_error(&name, error))?, &name, required_columns)
    }
}

impl<R: Read> CsvReader<R> {
    /// Reads up to the header. `name` identifies the input in errors; `required_columns` are in snake case.
    pub fn new(input: R, name: &str, required_columns: &[&str]) -> Result<Self, CsvError> {
        let (mut input, mut preamble) = (LineFeedReader::new(input), Vec::new());
        (&mut input)
            .take(MAX_PREAMBLE_BYTES)
            .read_to_end(&mut preamble)
            .map_err(|error| make_read_error(name, error))?;
        let (separator, row_index, header) = find_header(&preamble, required_columns)
            .map_err(|columns| CsvError::MissingColumns { name: name.to_owned(), columns })?;
        let input = QuoteChecker::new(Cursor::new(preamble).chain(input).chain(&b"\n"[..]), separator);
        let (mut reader, mut record) = (build_reader(input, separator), ByteRecord::new());
        for _ in 0..=row_index {
            reader.read_byte_record(&mut record).map_err(|error| make_read_error(name, error))?;
        }
        let line = find_first_line(&reader, &record);
        let row = Row { name: name.to_owned(), separator, line, header, ..Row::default() };
        let is_repeated =
            |column: &&str| !column.is_empty() && row.header.iter().filter(|other| other == column).count() > 1;
        match row.header.iter().find(is_repeated) {
            Some(column) => Err(row.make_error(format!("the column {column} appears twice"))),
            None => Ok(Self { reader, row, totals_check: None }),
        }
    }

    /// Rejects a row whose `label_column` has a word such as `Total` and whose `value_column` is the sum of the rows above.
    pub fn reject_totals(self, label_column: &'static str, value_column: &'static str) -> Self {
        Self { totals_check: Some(TotalsCheck::new(label_column, value_column)), ..self }
    }

    /// Exempts the rows with one of `labels` from [`Self::reject_totals`].
    pub fn with_known_labels<'a>(mut self, labels: impl Iterator<Item = &'a str>) -> Self {
        if let Some(check) = &mut self.totals_check {
            check.known_labels = labels.map(|label| label.trim().to_owned()).collect();
        }
        self
    }

    /// Returns the normalized names of the header's columns.
    pub fn list_columns(&self) -> impl Iterator<Item = &str> {
        self.row.header.iter().filter(|name| !name.is_empty())
    }

    /// Returns the columns that are not among `known_columns`. Fails if one is a misspelling of a known column that the
    /// file lacks, or has the words of one of `wrong_names`, each with the right one.
    pub fn check_columns(&self, known_columns: &[&str], wrong_names: &[(&str, &str)]) -> Result<Vec<&str>, CsvError> {
        let unknown_columns = Vec::from_iter(self.list_columns().filter(|column| !known_columns.contains(column)));
        for &column in &unknown_columns {
            let is_similar = |known: &&str| strsim::osa_distance(column, known) <= (known.len() / 4).clamp(1, 2);
            let renamed =
                wrong_names.iter().filter(|(wrong_name, _)| has_words(column, wrong_name)).map(|&(_, known)| known);
            let mut candidates = known_columns.iter().copied().filter(is_similar).chain(renamed);
            if let Some(known) = candidates.find(|known| !self.row.has_column(known)) {
                return Err(self
                    .row
                    .make_error(format!("the column {column:?} is unknown; rename it to {known}, or remove it")));
            }
        }
        Ok(unknown_columns)
    }

    /// Returns the next row, or `None` at the end of the input.
    pub fn read_row(&mut self) -> Result<Option<&Row>, CsvError> {
        let row = &mut self.row;
        loop {
            let mut record = std::mem::take(&mut row.record).into_byte_record();
            if !self.reader.read_byte_record(&mut record).map_err(|error| make_read_error(&row.name, error))? {
                return row.period_check.take().finish(&row.name, row.separator).map(|()| None);
            }
            row.line = find_first_line(&self.reader, &record);
            row.record = StringRecord::from_byte_record(record).map_err(|error| {
                let index = error.utf8_error().field();
                let text = String::from_utf8_lossy(&error.into_byte_record()[index]).into_owned();
                row.make_error(format!("the file is not UTF-8, as {text:?} shows; {ENCODING_ADVICE}"))
            })?;
            if row.record.iter().skip(row.header.len()).any(|field| !field.trim().is_empty()) {
                let (field_count, column_count) = (row.record.len(), row.header.len());
                return Err(row.make_error(format!("the row has {field_count} fields; the header has {column_count}")));
            }
            if row.record.iter().any(|field| !field.trim().is_empty()) {
                self.totals_check.as_mut().map_or(Ok(()), |check| check.check_row(row))?;
                return Ok(Some(row));
            }
        }
    }

    /// Converts every remaining row with `parse_row`.
    pub fn map_rows<T>(mut self, mut parse_row: impl FnMut(&Row) -> Result<T, CsvError>) -> Result<Vec<T>, CsvError> {
        let mut values = Vec::new();
        while let Some(row) = self.read_row()? {
            values.push(parse_row(row)?);
        }
        Ok(values)
    }
}

impl Row {
    pub fn has_column(&self, column: &str) -> bool {
        self.header.iter().any(|name| name == column)
    }

    /// Returns the field of `column`; empty if the file or the row lacks the column.
    pub fn get_text(&self, column: &str) -> &str {
        self.get_untrimmed_text(column).trim()
    }

    /// Returns the field of `column` with the spaces around it.
    pub fn get_untrimmed_text(&self, column: &str) -> &str {
        self.header.iter().position(|name| name == column).and_then(|index| self.record.get(index)).unwrap_or_default()
    }

    /// Parses the field of `column`. Only an `Option` accepts an empty field.
    pub fn parse_field<T: Field>(&self, column: &str) -> Result<T, CsvError> {
        let text = self.get_text(column);
        if T::IS_DECIMAL {
            self.check_decimal_mark(text)?;
            if self.separator != b',' {
                self.period_check.borrow_mut().record_number(column, self.line, text);
            }
        }
        T::parse_text(text, self.separator == b';')
            .ok_or_else(|| self.make_error(format!("{column} is {text:?}; expected {}", T::EXPECTED)))
    }

    /// Rejects a file in which another number, such as `2,5` or `1.200.000`, suggests that `4.000` means 4000.
    fn check_decimal_mark(&self, text: &str) -> Result<(), CsvError> {
        for (index, mark) in DECIMAL_MARKS.into_iter().enumerate() {
            let tail = text.split_once(mark).map(|(_, tail)| tail);
            let has_other_mark = tail.is_none() && text.matches(DECIMAL_MARKS[1 - index]).count() == 1;
            if has_other_mark || tail.is_some_and(|tail| tail.contains(DECIMAL_MARKS)) {
                self.grouping_numbers[index].get_or_init(|| text.to_owned());
            } else if text.split_once(mark).is_some_and(is_digit_group) {
                self.ambiguous_numbers[index].get_or_init(|| text.to_owned());
            }
            if let Some((grouping, ambiguous)) =
                self.grouping_numbers[index].get().zip(self.ambiguous_numbers[index].get())
            {
                return Err(self.make_error(format!(
                    "the file has both {grouping:?} and {ambiguous:?}; expected one decimal mark and no digit grouping"
                )));
            }
        }
        Ok(())
    }

    /// Deserializes the row by column name. Use it for files that programs write: values must have Rust's syntax,
    /// and are not trimmed.
    pub fn deserialize<T: DeserializeOwned>(&self) -> Result<T, CsvError> {
        self.record.deserialize(Some(&self.header)).map_err(|error| match error.kind() {
            csv::ErrorKind::Deserialize { err, .. } => {
                let column = err.field().and_then(|index| self.header.get(index as usize)).unwrap_or("row");
                self.make_error(format!("invalid {column}: {}", err.kind()))
            }
            _ => self.make_error(error),
        })
    }

    /// Returns an error that names this row's file and line.
    pub fn make_error(&self, message: impl ToString) -> CsvError {
        CsvError::InvalidRow { name: self.name.clone(), line: self.line, message: message.to_string() }
    }
}

/// Returns whether a mark between `head` and `tail` can be a thousands separator.
fn is_digit_group((head, tail): (&str, &str)) -> bool {
    head.len() <= 3 && !head.starts_with('0') && tail.len() == 3 && tail.bytes().all(|byte| byte.is_ascii_digit())
}

/// Returns whether `column` has the consecutive words of `name`, which is in snake case, or starts with them unseparated.
fn has_words(column: &str, name: &str) -> bool {
    let words =
        Vec::from_iter(column.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty()));
    let name_words = Vec::from_iter(name.split('_'));
    words.windows(name_words.len()).any(|window| window == name_words)
        || name_words.len() > 1 && column.starts_with(&name_words.concat())
}

/// `reader` has just read `record`, whose own position is that of the empty lines before it.
fn find_first_line(reader: &csv::Reader<impl Read>, record: &ByteRecord) -> u64 {
    let line_count = 1 + record.as_slice().iter().filter(|&&byte| byte == b'\n').count() as u64;
    reader.position().line().saturating_sub(line_count).max(record.position().map_or(1, csv::Position::line))
}

fn make_read_error(name: &str, cause: impl Into<csv::Error>) -> CsvError {
    CsvError::Read { name: name.to_owned(), cause: cause.into() }
}

fn build_reader<R: Read>(input: R, separator: u8) -> csv::Reader<R> {
    ReaderBuilder::new().delimiter(separator).has_headers(false).flexible(true).from_reader(input)
}

/// Returns the separator, the header's row index and its normalized names, or the columns that the best row lacks.
fn find_header(preamble: &[u8], required_columns: &[&str]) -> Result<(u8, usize, StringRecord), Vec<String>> {
    let normalize_name = |name: &[u8]| String::from_utf8_lossy(name).trim().to_lowercase().replace([' ', '-'], "_");
    let mut fewest_missing = required_columns.to_vec();
    for separator in SEPARATORS {
        let mut reader = build_reader(QuoteChecker::new(preamble, separator), separator);
        for (row_index, record) in reader.byte_records().map_while(Result::ok).enumerate() {
            let header: StringRecord = record.iter().map(normalize_name).collect();
            let mut missing = required_columns.to_vec();
            missing.retain(|column| !header.iter().any(|name| name == *column));
            if missing.is_empty() {
                return Ok((separator, row_index, header));
            }
            fewest_missing = std::cmp::min_by_key(fewest_missing, missing, Vec::len);
        }
    }
    Err(fewest_missing.into_iter().map(str::to_owned).collect())
}
