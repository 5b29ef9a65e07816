//! Recognizes a spreadsheet's totals row, which would otherwise be read as data.

use std::collections::HashSet;

use crate::formula::unescape_text;
use crate::{CsvError, Row};

const TOTAL_WORDS: [&str; 15] = [
    "total",
    "totals",
    "subtotal",
    "sum",
    "summe",
    "gesamt",
    "somme",
    "suma",
    "totale",
    "totaal",
    "итого",
    "合计",
    "总计",
    "合計",
    "합계",
];
/// Relative error of a floating-point sum.
const SUM_TOLERANCE: f64 = 1e-12;

pub(crate) struct TotalsCheck {
    label_column: &'static str,
    value_column: &'static str,
    /// `None` before the first row.
    sum: Option<f64>,
    nonzero_count: usize,
    /// Labels that name data, whatever their words.
    pub known_labels: HashSet<String>,
}

impl TotalsCheck {
    pub fn new(label_column: &'static str, value_column: &'static str) -> Self {
        Self { label_column, value_column, sum: None, nonzero_count: 0, known_labels: HashSet::new() }
    }

    /// Skips a row whose value is not a number; the caller reports it.
    pub fn check_row(&mut self, row: &Row) -> Result<(), CsvError> {
        let (label, column) = (row.get_text(self.label_column), self.value_column);
        let integer = row.parse_field::<u64>(column).map(|value| value as f64);
        let Ok(value) = integer.or_else(|_| row.parse_field::<f64>(column)) else { return Ok(()) };
        let is_sum = self.sum.is_some_and(|sum| (value - sum).abs() <= sum * SUM_TOLERANCE);
        if is_sum && self.is_total_label(label) && !self.known_labels.contains(unescape_text(label)) {
            return Err(row.make_error(format!(
                "{label:?} is a totals row: its {column} is the sum of the rows above; delete or rename it"
            )));
        }
        *self.sum.get_or_insert(0.0) += value;
        self.nonzero_count += usize::from(value != 0.0);
        Ok(())
    }

    /// A sum of fewer than two terms is weak evidence (`total-1` and `total-2` can have one size), so the label must
    /// then have no other word.
    fn is_total_label(&self, label: &str) -> bool {
        let label = label.to_lowercase();
        let words: Vec<_> = label.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty()).collect();
        words.iter().any(|word| TOTAL_WORDS.contains(word)) && (words.len() == 1 || self.nonzero_count >= 2)
    }
}
