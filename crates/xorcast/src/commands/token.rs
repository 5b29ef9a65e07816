//! `xorcast token`

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use clap::ValueEnum;
use xorcast_api::{IssuedToken, Revocation, StaffToken, TokenRequest, TokenScope};
use xorcast_cluster::{CoordinatorSecrets, INITIAL_TOKEN_LIFETIME, SecretFile};
use xorcast_config::ClusterConfig;
use xorcast_net::{Claims, ConfigFile, RECOVERY_TOKEN_LIFETIME, Scope, Token};
use xorcast_proto::PhoneId;

use crate::api_command::{ApiArguments, format_table};

const DEFAULT_LIFETIME: Duration = Duration::from_hours(30 * 24);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    api: ApiArguments,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print a new token to standard output, and its ID and expiry to standard error.
    Issue {
        #[arg(ignore_case = true)]
        scope: TokenScope,
        /// The time until the token expires, such as `12h` or `30d` [default: 30 days, and 10 years for an origin].
        #[arg(long, value_parser = humantime::parse_duration)]
        lifetime: Option<Duration>,
        /// The phone for which the token acts.
        #[arg(long, required_if_eq("scope", "phone"))]
        phone_id: Option<u64>,
        /// Also report the cell of this seat, which the phone needs to enrol.
        #[arg(long, requires = "phone_id")]
        seat: Option<String>,
    },
    /// List the valid tokens that `token issue` has printed, except those of phones, those from before release 0.3.0,
    /// and those that a restore has dropped.
    List,
    /// Print an operator token for one hour, signed with the coordinators' key.
    ///
    /// Use it when no operator token is valid, and to confirm a restore.
    Recover {
        /// The coordinators' keys [default: secrets/coordinator.toml beside the configuration].
        #[arg(long, value_name = "FILE")]
        secrets: Option<PathBuf>,
    },
    /// Revoke a token and the tokens that it has issued, and close the connections that use them.
    ///
    /// Phone tokens from before release 0.4.0, and other tokens from before 0.3.0 or that a restore has
    /// dropped, have no recorded issuer. Revoke each by its own ID, or rotate and retire the keys.
    Revoke {
        /// The ID that `token issue` printed.
        #[arg(required_unless_present = "file", conflicts_with = "file")]
        token_id: Option<u64>,
        /// A file that holds the token to revoke.
        #[arg(long)]
        file: Option<PathBuf>,
        /// Leave the phone tokens valid that it and its descendants have issued, as when an issuer is only replaced.
        #[arg(long)]
        keep_phone_tokens: bool,
    },
}

pub fn run(Arguments { api, action }: Arguments) -> anyhow::Result<()> {
    match action {
        Action::Issue { scope, lifetime, phone_id, seat } => {
            let lifetime = lifetime.unwrap_or(if scope == TokenScope::Origin {
                10 * INITIAL_TOKEN_LIFETIME
            } else {
                DEFAULT_LIFETIME
            });
            let request = TokenRequest { scope, lifetime_s: lifetime.as_secs(), phone_id: phone_id.map(PhoneId), seat };
            api.print_result(&api.call_api(async |client| client.issue_token(&request).await)?, |issued| {
                eprintln!("{}", describe_token(issued));
                issued.token.clone()
            })
        }
        Action::List => {
            api.print_result(&api.call_api(async |client| client.list_tokens().await)?, |tokens| format_tokens(tokens))
        }
        Action::Recover { secrets } => {
            let path = secrets.unwrap_or_else(|| SecretFile::Coordinator.get_path(&api.config));
            let secrets = CoordinatorSecrets::load(&path, &ClusterConfig::load(&api.config)?)?;
            let token = Token::issue(Claims::new(Scope::Recovery, RECOVERY_TOKEN_LIFETIME), &secrets.token_key);
            api.print_result(&serde_json::json!({ "token": token }), |_| token.as_str().to_owned())
        }
        Action::Revoke { token_id, file, keep_phone_tokens } => {
            let has_file = file.is_some();
            let token_id = match file {
                Some(path) => {
                    Token::load(&path)?.read_unverified_claims().with_context(|| path.display().to_string())?.id
                }
                None => token_id.expect("clap requires token_id without --file"),
            };
            let own_id = api.load_credentials()?.1.read_unverified_claims()?.id;
            anyhow::ensure!(
                token_id != own_id,
                "token {token_id} authenticates this command; revoke it with another operator token"
            );
            let Revocation { is_known, revoked_tokens, kept_tokens } =
                api.call_api(async |client| match keep_phone_tokens {
                    true => client.revoke_staff_tokens(token_id).await,
                    false => client.revoke_token(token_id).await,
                })?;
            let result = serde_json::json!({ "token_id": token_id, "is_known": is_known, "revoked_tokens": revoked_tokens, "kept_tokens": kept_tokens });
            let sections = [
                ("Also revoked, because it issued them", revoked_tokens),
                ("Still valid, because this command or a running origin uses them", kept_tokens),
            ];
            let sections = sections.iter().filter(|(_, tokens)| !tokens.is_empty());
            let text: String =
                sections.map(|(title, tokens)| format!("\n\n{title}:\n{}", format_tokens(tokens))).collect();
            api.print_result(&result, |_| match is_known || has_file {
                true => format!("Revoked token {token_id}.{text}"),
                false => format!(
                    "Recorded the revocation of {token_id}, but no known token has this ID. If it is mistyped, the \
                     token is still valid: compare it with `xorcast token list`, or use `--file`."
                ),
            })
        }
    }
}

pub(super) fn format_time(unix_s: u64) -> String {
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_secs(unix_s)).to_string()
}

fn format_tokens(tokens: &[StaffToken]) -> String {
    let format_row = |token: &StaffToken| {
        [
            token.token_id.to_string(),
            token.scope.to_possible_value().expect("every scope is an argument").get_name().to_owned(),
            format_time(token.issued_at_unix_s),
            format_time(token.expires_at_unix_s),
            token.issuer_token_id.to_string(),
        ]
    };
    format_table(["TOKEN", "SCOPE", "ISSUED", "EXPIRES", "ISSUED BY"], tokens.iter().map(format_row))
}

fn describe_token(issued: &IssuedToken) -> String {
    let expiry = format_time(issued.expires_at_unix_s);
    let cell = issued.ticket_cell.map(|cell| format!(" The seat is in cell {cell}.")).unwrap_or_default();
    let channel = issued.ticket_channel.map(|channel| format!(" Its channel is {channel}.")).unwrap_or_default();
    format!("Token {} expires at {expiry}.{cell}{channel}", issued.token_id)
}
