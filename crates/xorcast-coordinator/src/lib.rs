//! The coordinator process: Raft, phone connections and the operator API.
