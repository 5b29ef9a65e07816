//! The library that an app embeds: piece cache, connections and HTTP gateway.
