//! What servers and operators share, and phones do not need: secrets, certificates and samples of the servers.

mod background_save;
mod certificates;
mod init;
mod radio_report;
mod renewal;
mod revocation_log;
mod revocations;
mod secrets;
mod surveyor;

pub use background_save::*;
pub use init::*;
pub use radio_report::*;
pub use renewal::*;
pub use revocation_log::*;
pub use revocations::*;
pub use secrets::*;
pub use surveyor::*;
