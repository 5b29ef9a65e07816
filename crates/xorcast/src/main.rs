//! The `xorcast` command.

fn main() {}
