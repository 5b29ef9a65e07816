//! The editors, operators and back end, who write through the command line and the HTTP API, and read at every
//! replica. Each key has one writer, which waits for a write's result before it begins the next.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use futures_util::future::{join_all, try_join_all};
use reqwest::Method;
use serde_json::{Value, json};

use crate::api::{Api, Response, repeat_write, send_request};
use crate::record::*;
use crate::venue::{Venue, draw_between};

pub const CLIP_COUNT: usize = 16;
/// These clips are replaced and taken down. The others keep the version that the phones have stored.
const EDITED_CLIP_INDEXES: [usize; 4] = [0, 2, 5, 9];
const CLIP_DURATION_S: f64 = 30.0;
const LOW_RENDITION_DIVISOR: u64 = 12;
/// Enough attempts for a write that the run depends on.
const MAX_ATTEMPTS: usize = 40;

pub fn get_clip_id(index: usize) -> String {
    format!("clip-{index}")
}

pub struct Staff<'a> {
    pub venue: &'a Venue,
    pub api: Api,
}

impl Staff<'_> {
    /// Publishes the catalog and gives each phone a token. Returns the IDs of those tokens.
    pub async fn prepare_match(&self) -> Result<Vec<String>> {
        let mut random = self.venue.create_random("catalog", 0);
        for index in 0..CLIP_COUNT {
            let options = format!("--weight {}", 100 / (index + 1));
            let outcome = self.publish_by_command(&get_clip_id(index), &options, &mut random).await?;
            ensure!(outcome != Outcome::Unknown, "cannot publish: {:?}", self.venue.lock_record().writes.last());
        }
        let mut token_ids = Vec::new();
        for (phone, node) in (0..).zip(&self.venue.phones) {
            let body = json!({"scope": "phone", "lifetime_s": 86_400, "phone_id": phone});
            let (response, outcome) = self.api.write_json(Method::POST, "/v1/tokens", &body, MAX_ATTEMPTS).await;
            let (token, token_id) = parse_token(&response).with_context(|| response.describe())?;
            std::fs::write(node.directory.join("phone.token"), token)?;
            self.record_response(Key::PhoneToken(phone), PRESENT, &response, outcome);
            token_ids.push(token_id);
        }
        Ok(token_ids)
    }

    /// Runs until the load ends.
    pub async fn run_match(&self, phone_token_ids: &[String]) -> Result<()> {
        let replicas = 0..self.venue.options.replica_count;
        tokio::try_join!(
            try_join_all(EDITED_CLIP_INDEXES.map(|index| self.edit_clip(index))),
            self.publish_embargoed_clips(),
            self.raise_origin_cap(),
            async {
                let readers = join_all(replicas.map(|replica| self.read_continuously(replica)));
                tokio::join!(readers, self.change_settings(), self.cycle_tokens(), self.remove_phones(phone_token_ids));
                Ok(())
            },
        )
        .map(drop)
    }

    fn record_write(&self, key: Key, value: &str, interval: Interval, outcome: Outcome, description: String) {
        self.venue.lock_record().writes.push(Write { key, value: value.into(), interval, outcome, description });
    }

    fn record_response(&self, key: Key, value: &str, response: &Response, outcome: Outcome) {
        self.record_write(key, value, response.interval, outcome, format!("HTTP {}", response.describe()));
    }

    fn record_read(&self, key: Key, value: &str, response: &Response, replica: usize) {
        let read = Read { key, value: value.into(), interval: response.interval, source: format!("replica {replica}") };
        self.venue.lock_record().reads.push(read);
    }

    pub async fn write_by_command(&self, key: Key, value: &str, arguments: &str) -> Result<Outcome> {
        let start_s = get_time();
        let output = self.venue.run_command(arguments).await?;
        let outcome = match (output.is_success, output.stderr.contains("unconfirmed")) {
            (false, _) => Outcome::Unknown,
            (true, true) => Outcome::Unconfirmed,
            (true, false) => Outcome::Confirmed,
        };
        let description = format!("xorcast {arguments}: {:.300}", output.stderr);
        self.record_write(key, value, Interval::end_now(start_s), outcome, description);
        Ok(outcome)
    }

    /// Records a new original and its low rendition.
    fn create_files(&self, clip_id: &str, random: &mut Rng) -> [File; 2] {
        let mut original = File {
            clip_id: clip_id.into(),
            content_seed: random.u64(..),
            size_bytes: self.venue.get_typical_clip_bytes() / 2 + random.u64(..self.venue.get_typical_clip_bytes()),
            duration_s: CLIP_DURATION_S,
            rendition: Rendition::Original,
            original_hash: String::new(),
        };
        original.original_hash = hash_bytes(&original.generate_content());
        let size_bytes = original.size_bytes / LOW_RENDITION_DIVISOR;
        let low = File { content_seed: random.u64(..), size_bytes, rendition: Rendition::Low, ..original.clone() };
        self.venue.lock_record().files.extend([original.clone(), low.clone()]);
        [original, low]
    }

    async fn publish_by_command(&self, clip_id: &str, options: &str, random: &mut Rng) -> Result<Outcome> {
        let [original, low] = self.create_files(clip_id, random);
        std::fs::write(self.venue.staff_directory.join(format!("{clip_id}.bin")), original.generate_content())?;
        std::fs::write(self.venue.staff_directory.join(format!("{clip_id}-low.bin")), low.generate_content())?;
        let arguments = format!(
            "clip publish {clip_id}.bin --low-rendition {clip_id}-low.bin --duration {CLIP_DURATION_S} {options}"
        );
        self.write_by_command(Key::Clip(clip_id.into()), &original.original_hash, &arguments).await
    }

    async fn publish_at_origin(&self, clip_id: &str, random: &mut Rng) {
        let [file, _] = self.create_files(clip_id, random);
        // Some of the shorter files are rejected, which must change nothing.
        let (allows_shorter, content) = (random.u32(..4) > 0, file.generate_content());
        let path = format!("/v1/publications/{clip_id}?duration={CLIP_DURATION_S}&allow_shorter={allows_shorter}");
        let build = |address: &str| self.api.build_request(Method::PUT, address, &path).body(content.clone());
        let (response, outcome) = repeat_write(&self.api.origin_addresses, random.usize(1..4), build).await;
        self.record_version(&response.parse_json()["clip"], response.interval.end_s);
        self.record_response(Key::Clip(clip_id.into()), &file.original_hash, &response, outcome);
    }

    fn record_version(&self, clip: &Value, time_s: f64) -> Option<()> {
        let (clip_id, hash) = (clip["clip_id"].as_str()?.into(), clip["clip_hash"].as_str()?.into());
        let version = clip["version"].as_u64()? as u32;
        let versions = &mut self.venue.lock_record().versions;
        let is_known =
            versions.iter().any(|other| (&other.clip_id, other.version, &other.hash) == (&clip_id, version, &hash));
        versions.extend((!is_known).then_some(Version { clip_id, version, hash, time_s }));
        Some(())
    }

    async fn edit_clip(&self, index: usize) -> Result<()> {
        let (clip_id, mut random) = (get_clip_id(index), self.venue.create_random("editor", index as u64));
        loop {
            sleep_seconds(draw_between(&mut random, 0.0, 3.0).powi(2)).await;
            if !self.venue.is_loading() {
                return Ok(());
            }
            let key = Key::Clip(clip_id.clone());
            match random.u32(..10) {
                0..4 => drop(self.publish_by_command(&clip_id, "--allow-shorter", &mut random).await?),
                4..8 => self.publish_at_origin(&clip_id, &mut random).await,
                8 => drop(self.write_by_command(key, ABSENT, &format!("clip take-down {clip_id}")).await?),
                _ => {
                    let (body, attempt_count) = (json!([clip_id]), random.usize(1..4));
                    let (response, outcome) =
                        self.api.write_json(Method::POST, "/v1/takedowns", &body, attempt_count).await;
                    self.record_response(key, ABSENT, &response, outcome);
                }
            }
        }
    }

    async fn publish_embargoed_clips(&self) -> Result<()> {
        let mut random = self.venue.create_random("rights", 0);
        for index in (0..).take_while(|_| self.venue.is_loading()) {
            let clip_id = format!("embargoed-{index}");
            let available_s = (get_time() + draw_between(&mut random, 4.0, 9.0)).round();
            let expiry_s = available_s + random.u32(5..12) as f64;
            self.venue.lock_record().rights.insert(clip_id.clone(), Interval::new(available_s, expiry_s));
            let [available_from, expires_at] =
                [available_s, expiry_s].map(|time_s| jiff::Timestamp::from_second(time_s as i64));
            let options = format!("--available-from {} --expires-at {}", available_from?, expires_at?);
            self.publish_by_command(&clip_id, &options, &mut random).await?;
            // The rules require its effect only where a majority has existed.
            let interval = Interval::new(expiry_s, expiry_s);
            self.record_write(Key::Clip(clip_id), ABSENT, interval, Outcome::Unknown, "expiry".into());
            let end_s = expiry_s.min(self.venue.lock_record().load.end_s);
            sleep_seconds(end_s - get_time()).await;
        }
        Ok(())
    }

    async fn raise_origin_cap(&self) -> Result<()> {
        let (mut random, mut mbit_s) = (self.venue.create_random("cap", 0), self.venue.lock_record().origin_mbit_s);
        self.record_write(Key::OriginCap, &mbit_s.to_string(), Interval::default(), Outcome::Confirmed, "init".into());
        loop {
            sleep_seconds(draw_between(&mut random, 2.0, 10.0)).await;
            if !self.venue.is_loading() {
                return Ok(());
            }
            mbit_s += 1.0 / 64.0;
            let arguments = format!("config set origin_mbit_s={mbit_s} --timeout 10s");
            self.write_by_command(Key::OriginCap, &mbit_s.to_string(), &arguments).await?;
        }
    }

    /// Writes a clip's weight and the seat map at a high rate, and often abandons an attempt.
    async fn change_settings(&self) {
        let (mut random, clip_id) = (self.venue.create_random("settings", 0), get_clip_id(CLIP_COUNT - 1));
        let key = Key::Weight(clip_id.clone());
        self.record_write(
            key.clone(),
            &(100 / CLIP_COUNT).to_string(),
            Interval::default(),
            Outcome::Confirmed,
            "init".into(),
        );
        for index in (1..).take_while(|_| self.venue.is_loading()) {
            if index % 16 == 0 {
                let weight = 6.0 + index as f64 / 65_536.0;
                let body = json!([{"clip_id": clip_id, "forecast_weight": weight}]);
                let (response, outcome) =
                    self.api.write_json(Method::PATCH, "/v1/forecast", &body, random.usize(1..3)).await;
                self.record_response(key.clone(), &weight.to_string(), &response, outcome);
            } else {
                let seats = format!("seat,cell\nA-{index},0\n");
                let build =
                    |address: &str| self.api.build_request(Method::PUT, address, "/v1/seats").body(seats.clone());
                let (response, outcome) = repeat_write(&self.api.replica_addresses, 1, build).await;
                self.record_response(Key::Seat, &format!("A-{index}"), &response, outcome);
            }
            sleep_seconds(draw_between(&mut random, 0.0, 0.3)).await;
        }
    }

    /// Issues viewer tokens and revokes every second one.
    async fn cycle_tokens(&self) {
        let (mut random, mut tokens) = (self.venue.create_random("tokens", 0), Vec::new());
        while self.venue.is_loading() {
            let body = json!({"scope": "viewer", "lifetime_s": 86_400});
            let (response, outcome) = self.api.write_json(Method::POST, "/v1/tokens", &body, 3).await;
            if let Some((token, token_id)) = parse_token(&response) {
                let (key, path) = (Key::StaffToken(token_id.clone()), format!("/v1/tokens/{token_id}"));
                self.record_response(key.clone(), PRESENT, &response, outcome);
                self.use_token(&token, &token_id).await;
                if tokens.len() % 2 == 0 {
                    let (response, outcome) = self.api.write_json(Method::DELETE, &path, &Value::Null, 3).await;
                    self.record_response(key, ABSENT, &response, outcome);
                    self.use_token(&token, &token_id).await;
                }
                tokens.push((token, token_id));
            }
            for _ in 0..tokens.len().min(3) {
                let (token, token_id) = &tokens[random.usize(..tokens.len())];
                self.use_token(token, token_id).await;
            }
            sleep_seconds(draw_between(&mut random, 0.5, 3.0)).await;
        }
    }

    async fn use_token(&self, token: &str, token_id: &str) {
        let api = Api { token: token.into(), ..self.api.clone() };
        let responses =
            join_all((0..api.replica_addresses.len()).map(|replica| api.read_path(replica, "/v1/clip-ids")));
        for (replica, response) in responses.await.iter().enumerate() {
            match response.status {
                200 => self.record_read(Key::StaffToken(token_id.into()), PRESENT, response, replica),
                401 => self.record_read(Key::StaffToken(token_id.into()), ABSENT, response, replica),
                _ => {}
            }
        }
    }

    /// Revokes the tokens of the last tenth of the phones during the load, and erases every second of them.
    async fn remove_phones(&self, token_ids: &[String]) {
        let (mut random, load) = (self.venue.create_random("erasures", 0), self.venue.lock_record().load);
        let count = (token_ids.len() / 10).max(2);
        for (index, (phone, token_id)) in token_ids.iter().enumerate().rev().take(count).enumerate() {
            let time_s = load.start_s + load.get_duration() * (index as f64 + random.f64()) / (count + 1) as f64;
            sleep_seconds(time_s - get_time()).await;
            let (phone, is_erasure) = (phone as PhoneId, index % 2 == 0);
            let path = if is_erasure { format!("/v1/phones/{phone}") } else { format!("/v1/tokens/{token_id}") };
            let (response, outcome) = self.api.write_json(Method::DELETE, &path, &Value::Null, 10).await;
            self.record_response(Key::PhoneToken(phone), ABSENT, &response, outcome);
            if is_erasure {
                self.record_response(Key::PhoneRecord(phone), ABSENT, &response, outcome);
            }
        }
    }

    /// Records that every phone has a record, which a complete fill implies.
    pub fn record_enrolments(&self) {
        for phone in 0..self.venue.options.phone_count {
            self.record_write(Key::PhoneRecord(phone), PRESENT, Interval::default(), Outcome::Confirmed, "fill".into());
        }
    }

    async fn read_continuously(&self, replica: usize) {
        let mut random = self.venue.create_random("reader", replica as u64);
        while self.venue.is_loading() {
            let phone = random.u64(..self.venue.options.phone_count);
            tokio::join!(self.read_clips(replica), self.read_settings(replica), self.read_phone(replica, phone));
            sleep_seconds(draw_between(&mut random, 0.0, 0.4)).await;
        }
    }

    async fn read_clips(&self, replica: usize) -> Option<Vec<Value>> {
        let response = self.api.read_path(replica, "/v1/clips").await;
        let clips = response.parse_json().as_array().filter(|_| response.status == 200)?.clone();
        let recent_clip_ids: Vec<_> = {
            let rights = &self.venue.lock_record().rights;
            let is_recent = |rights: &Interval| response.interval.start_s < rights.end_s + 60.0;
            rights.iter().filter(|(_, rights)| is_recent(rights)).map(|(clip_id, _)| clip_id.clone()).collect()
        };
        for clip_id in (0..CLIP_COUNT).map(get_clip_id).chain(recent_clip_ids) {
            let clip = clips.iter().find(|clip| clip["clip_id"] == clip_id).unwrap_or(&Value::Null);
            self.record_version(clip, response.interval.end_s);
            if let Some(weight) = clip["forecast_weight"].as_f64().filter(|_| clip_id == get_clip_id(CLIP_COUNT - 1)) {
                self.record_read(Key::Weight(clip_id.clone()), &weight.to_string(), &response, replica);
            }
            self.record_read(Key::Clip(clip_id), clip["clip_hash"].as_str().unwrap_or(ABSENT), &response, replica);
        }
        Some(clips)
    }

    async fn read_settings(&self, replica: usize) -> Option<()> {
        let response = self.api.read_path(replica, "/v1/seats").await;
        let seats = response.parse_json().as_object().filter(|_| response.status == 200)?.clone();
        self.record_read(Key::Seat, seats.keys().next().map_or(ABSENT, String::as_str), &response, replica);
        let response = self.api.read_path(replica, "/v1/config").await;
        let text = response
            .parse_json()
            .as_str()
            .map(String::from)
            .or_else(|| String::from_utf8(response.bytes.clone()).ok())?;
        let mbit_s = text.parse::<toml::Table>().ok()?.get("venue")?.get("origin_mbit_s")?.as_float()?;
        self.record_read(Key::OriginCap, &mbit_s.to_string(), &response, replica);
        Some(())
    }

    async fn read_phone(&self, replica: usize, phone: PhoneId) -> Option<()> {
        let response = self.api.read_path(replica, &format!("/v1/phones/{phone}")).await;
        let body = response.parse_json();
        let (value, sequence, holdings) = match response.status {
            200 => (PRESENT, body["sequence"].as_u64(), serde_json::from_value(body["holdings"].clone()).ok()?),
            404 => (ABSENT, None, Vec::new()),
            _ => return None,
        };
        self.record_read(Key::PhoneRecord(phone), value, &response, replica);
        self.venue.lock_record().placement_reads.push(Placement {
            phone,
            interval: response.interval,
            sequence,
            holdings,
        });
        Some(())
    }

    /// Reads the whole state at every replica, and every clip at every origin. No fault may be active.
    pub async fn read_final_state(&self) -> Result<()> {
        let mut clips = Vec::new();
        for replica in 0..self.venue.options.replica_count {
            let context = || format!("replica {replica} does not answer after the last fault");
            clips = repeat_read(|| self.read_clips(replica)).await.with_context(context)?;
            repeat_read(|| self.read_settings(replica)).await.with_context(context)?;
            for phone in 0..self.venue.options.phone_count {
                repeat_read(|| self.read_phone(replica, phone)).await.with_context(context)?;
            }
        }
        for clip in clips.iter().flat_map(|clip| [clip, &clip["low_rendition"]]).filter(|clip| !clip.is_null()) {
            let path = format!("/v1/clips/{}", clip["encoding_hash"].as_str().unwrap_or_default());
            for address in &self.api.origin_addresses {
                let request = self.api.build_request(Method::GET, address, &path).timeout(Duration::from_secs(60));
                let response = send_request(request).await;
                let is_intact = clip["clip_hash"] == hash_bytes(&response.bytes);
                ensure!(is_intact, "the origin at {address} lacks {}: status {}", clip["clip_id"], response.status);
            }
        }
        Ok(())
    }
}

async fn repeat_read<T, F: Future<Output = Option<T>>>(read: impl Fn() -> F) -> Option<T> {
    for _ in 0..MAX_ATTEMPTS {
        if let Some(value) = read().await {
            return Some(value);
        }
        sleep_seconds(0.5).await;
    }
    None
}

/// Returns the token and its ID.
fn parse_token(response: &Response) -> Option<(String, String)> {
    let body = response.parse_json();
    let token_id = &body["token_id"];
    Some((body["token"].as_str()?.into(), token_id.as_str().map_or_else(|| token_id.to_string(), String::from)))
}
