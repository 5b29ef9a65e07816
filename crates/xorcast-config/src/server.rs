//! The roles of servers, and their indexes.

use rustls_pki_types::ServerName;

/// The role that a server's certificate must name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ServerRole {
    Coordinator,
    Origin,
    Radio,
}

impl ServerRole {
    pub fn get_dns_name(self) -> &'static str {
        match self {
            Self::Coordinator => "coordinator.xorcast.internal",
            Self::Origin => "origin.xorcast.internal",
            Self::Radio => "radio.xorcast.internal",
        }
    }

    pub fn get_server_name(self) -> ServerName<'static> {
        self.get_dns_name().try_into().expect("role names are valid DNS names")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ServerId {
    pub role: ServerRole,
    pub index: usize,
}

impl std::fmt::Display for ServerId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let role = match self.role {
            ServerRole::Coordinator => "replica",
            ServerRole::Origin => "origin",
            ServerRole::Radio => "radio",
        };
        write!(formatter, "{role} {}", self.index)
    }
}
