//! One cell's schedule: XOR search, sender choice and origin grants.
