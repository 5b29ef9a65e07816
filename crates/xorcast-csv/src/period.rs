//! Only a comma as the separator shows that a file is not from a locale in which `1.500` beside `900` means 1500.

use std::collections::BTreeMap;

use crate::{CsvError, is_digit_group};

/// Only the end of the file shows whether any number proves the period to be a decimal mark.
#[derive(Default)]
pub(crate) struct PeriodCheck {
    has_decimal_period: bool,
    columns: BTreeMap<String, ColumnNumbers>,
}

#[derive(Default)]
struct ColumnNumbers {
    /// The first number such as `1.500`, and its line.
    ambiguous: Option<(u64, String)>,
    /// A format with three decimals would have written `900.000`.
    has_integer: bool,
}

impl PeriodCheck {
    pub(crate) fn record_number(&mut self, column: &str, line: u64, text: &str) {
        let numbers = self.columns.entry(column.to_owned()).or_default();
        match text.split_once('.') {
            Some(parts) if is_digit_group(parts) => {
                _ = numbers.ambiguous.get_or_insert_with(|| (line, text.to_owned()))
            }
            Some(_) => self.has_decimal_period = true,
            None => numbers.has_integer |= text.parse().is_ok_and(|value: u64| value > 0),
        }
    }

    pub(crate) fn finish(self, name: &str, separator: u8) -> Result<(), CsvError> {
        for (column, numbers) in self.columns.into_iter().filter(|_| !self.has_decimal_period) {
            if let ColumnNumbers { ambiguous: Some((line, text)), has_integer: true } = numbers {
                let (integer, decimal) = (
                    text.replace('.', ""),
                    if separator == b';' { text.replace('.', ",") } else { format!("{text}0") },
                );
                let message = format!("{column} is {text:?}, which is ambiguous; write {integer} or {decimal}");
                return Err(CsvError::InvalidRow { name: name.to_owned(), line, message });
            }
        }
        Ok(())
    }
}
