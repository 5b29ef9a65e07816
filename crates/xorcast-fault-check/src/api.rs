//! The staff's HTTP client.

use std::time::Duration;

use anyhow::{Context, Result};
use reqwest::{Certificate, Client, Method, RequestBuilder};
use serde_json::Value;

use crate::record::{Interval, Outcome, get_time, sleep_seconds};
use crate::venue::Venue;

/// Shorter than most faults, so that clients abandon requests that a server later receives.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY_S: f64 = 0.3;

#[derive(Clone)]
pub struct Api {
    pub client: Client,
    pub replica_addresses: Vec<String>,
    pub origin_addresses: Vec<String>,
    pub token: String,
}

/// `status` is 0 after a timeout or a broken connection.
#[derive(Default)]
pub struct Response {
    pub status: u16,
    pub is_confirmed: bool,
    pub bytes: Vec<u8>,
    pub interval: Interval,
}

impl Response {
    /// Returns `null` unless the body is JSON.
    pub fn parse_json(&self) -> Value {
        serde_json::from_slice(&self.bytes).unwrap_or_default()
    }

    pub fn is_indefinite(&self) -> bool {
        self.status == 0 || self.status >= 500
    }

    pub fn describe(&self) -> String {
        format!("{} {:.200}", self.status, String::from_utf8_lossy(&self.bytes))
    }
}

impl Api {
    pub fn create(venue: &Venue) -> Result<Self> {
        let config = venue.read_config()?;
        let list_addresses = |table: &str, key: &str| -> Option<Vec<String>> {
            config.get(table)?.as_array()?.iter().map(|node| Some(node.get(key)?.as_str()?.to_owned())).collect()
        };
        let authority = Certificate::from_pem(&std::fs::read(venue.staff_directory.join("ca.pem"))?)?;
        Ok(Self {
            client: Client::builder().no_proxy().tls_certs_only([authority]).timeout(ATTEMPT_TIMEOUT).build()?,
            replica_addresses: list_addresses("coordinators", "api_address").context("no `api_address`")?,
            origin_addresses: list_addresses("origins", "http_address").context("no `http_address`")?,
            token: std::fs::read_to_string(venue.staff_directory.join("secrets/operator.token"))?.trim().into(),
        })
    }

    pub fn build_request(&self, method: Method, address: &str, path: &str) -> RequestBuilder {
        self.client.request(method, format!("https://{address}{path}")).bearer_auth(&self.token)
    }

    pub async fn read_path(&self, replica: usize, path: &str) -> Response {
        send_request(self.build_request(Method::GET, &self.replica_addresses[replica], path)).await
    }

    /// Sends a write to the replicas in turn with one idempotency key, until a response is definite.
    pub async fn write_json(
        &self,
        method: Method,
        path: &str,
        body: &Value,
        attempt_count: usize,
    ) -> (Response, Outcome) {
        let key = fastrand::u128(..).to_string();
        let build = |address: &str| {
            self.build_request(method.clone(), address, path).header("Idempotency-Key", &key).json(body)
        };
        repeat_write(&self.replica_addresses, attempt_count, build).await
    }
}

pub async fn send_request(request: RequestBuilder) -> Response {
    let start_s = get_time();
    let receive_response = async {
        let response = request.send().await?;
        // A client that is not told otherwise relies on its write.
        let is_confirmed = response.headers().get("Xorcast-Confirmed").is_none_or(|value| value == "true");
        Ok::<_, reqwest::Error>((response.status().as_u16(), is_confirmed, response.bytes().await?.into()))
    };
    let (status, is_confirmed, bytes) =
        receive_response.await.unwrap_or_else(|error| (0, false, error.to_string().into_bytes()));
    Response { status, is_confirmed, bytes, interval: Interval::end_now(start_s) }
}

/// Tries `addresses` in turn from a random one. The response's interval covers all attempts.
pub async fn repeat_write(
    addresses: &[String],
    attempt_count: usize,
    build_request: impl Fn(&str) -> RequestBuilder,
) -> (Response, Outcome) {
    let (start_s, first_index) = (get_time(), fastrand::usize(..addresses.len()));
    let (mut response, mut outcome) = (Response::default(), Outcome::Unknown);
    for attempt_index in 0..attempt_count {
        response = send_request(build_request(&addresses[(first_index + attempt_index) % addresses.len()])).await;
        outcome = match response.status {
            200 if response.is_confirmed => Outcome::Confirmed,
            200 => Outcome::Unconfirmed,
            // A rejection says nothing about an earlier attempt.
            400..500 if attempt_index == 0 => Outcome::Rejected,
            _ => Outcome::Unknown,
        };
        if !response.is_indefinite() {
            break;
        }
        sleep_seconds(RETRY_DELAY_S).await;
    }
    response.interval = Interval::end_now(start_s);
    (response, outcome)
}
