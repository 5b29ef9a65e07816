//! Clients for the origin's fill, grant and publishing interfaces.
