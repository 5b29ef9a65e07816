//! Cluster configuration, TLS, tokens and message framing.
