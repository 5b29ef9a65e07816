//! The clip store and its rate-limited piece server.
