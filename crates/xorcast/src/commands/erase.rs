//! `xorcast erase`

use xorcast_proto::PhoneId;

use crate::api_command::ApiArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    api: ApiArguments,
    /// The ID in the phone's token.
    #[arg(long)]
    phone_id: u64,
}

pub fn run(Arguments { api, phone_id }: Arguments) -> anyhow::Result<()> {
    let erasure = api.call_api(async |client| client.erase_phone(PhoneId(phone_id)).await)?;
    api.print_result(&erasure, |erasure| match erasure.had_record {
        true => format!("Erased phone {phone_id}."),
        false => format!("The cluster has no record of phone {phone_id}."),
    })
}
