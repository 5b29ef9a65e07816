//! Storage allocation and the function from roles to pieces.
