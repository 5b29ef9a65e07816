//! A live page lists only the worst cells and channels. A form finds any other by its number.

use maud::{Markup, html};

use crate::format::format_count;

/// Moves the row whose number is `query` to the front, and keeps `max_count` rows. Returns whether it was found.
pub(crate) fn select_rows<T>(rows: &mut Vec<(u64, T)>, query: Option<&str>, max_count: usize) -> bool {
    let number = query.and_then(|query| query.trim().parse::<u64>().ok());
    let index = rows.iter().position(|(other, _)| Some(*other) == number);
    index.inspect(|&index| rows[..=index].rotate_right(1));
    rows.truncate(max_count);
    index.is_some()
}

/// `kind` is both the noun and the query parameter.
pub(crate) fn render_search(kind: &str, query: Option<&str>, is_found: bool, count: usize, max_count: usize) -> Markup {
    let query = query.filter(|query| !query.is_empty());
    html! {
        @if count > max_count || query.is_some() {
            form.search id={ (kind) "-search" } action={ "#" (kind) "s" } {
                small {
                    @if let (Some(query), false) = (query, is_found) {
                        b.failed { "No " (kind) " “" (query) "” has figures. " }
                    }
                    @if count > max_count { "The worst " (max_count) " of " (format_count(count as u64)) "." }
                }
                input name=(kind) value=[query] inputmode="numeric" placeholder="Number" aria-label={ "Number of a " (kind) };
                button { "Find" }
            }
        }
    }
}
