//! Headless Chromium, driven through the WebDriver protocol.

use std::os::unix::fs::MetadataExt;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use xorcast_cluster::reserve_loopback_address;
use xorcast_harness::wait_until;
use xorcast_net::build_loopback_client;

const TIMEOUT: Duration = Duration::from_secs(90);

pub struct Browser {
    driver: Child,
    client: reqwest::Client,
    base_url: String,
    _profile_directory: tempfile::TempDir,
}

impl Browser {
    /// Starts a browser that emulates a touch screen `width` pixels wide.
    pub async fn start(width: u32) -> Result<Self> {
        Self::start_with_size(width, 800).await
    }

    pub async fn start_with_size(width: u32, height: u32) -> Result<Self> {
        // With port 0, chromedriver takes a free IPv6 port, and exits if that port is in use on IPv4.
        let address = reserve_loopback_address()?;
        let mut command = Command::new("chromedriver");
        command.arg(format!("--port={}", address.port)).stdout(Stdio::piped()).stderr(Stdio::null()).process_group(0);
        let mut driver = command.spawn().context("cannot run chromedriver; .ci/run installs it")?;
        let (mut lines, mut output) = (BufReader::new(driver.stdout.take().unwrap()).lines(), String::new());
        while !output.contains("started successfully") {
            output += &lines.next_line().await?.with_context(|| format!("chromedriver has exited: {output}"))?;
        }
        let base_url = format!("http://{address}/session");
        let profile_directory = tempfile::tempdir()?;
        let mut arguments = vec![
            "--headless".to_owned(),
            "--no-proxy-server".to_owned(),
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1".to_owned(),
            format!("--user-data-dir={}", profile_directory.path().display()),
        ];
        // Chromium's sandbox does not support the root user.
        arguments.extend((profile_directory.path().metadata()?.uid() == 0).then(|| "--no-sandbox".to_owned()));
        let emulation = json!({ "deviceMetrics": { "width": width, "height": height, "touch": true } });
        let options = json!({
            // A test's HTTPS page has a certificate of its cluster's own CA.
            "acceptInsecureCerts": true,
            "goog:chromeOptions": { "args": arguments, "mobileEmulation": emulation },
        });
        let mut browser =
            Self { driver, client: build_loopback_client(), base_url, _profile_directory: profile_directory };
        let session = browser.send_command("", json!({ "capabilities": { "alwaysMatch": options } })).await?;
        browser.base_url += &format!("/{}", session["sessionId"].as_str().unwrap());
        Ok(browser)
    }

    async fn send_command(&self, path: &str, body: Value) -> Result<Value> {
        let response = self.client.post(format!("{}{path}", self.base_url)).json(&body).timeout(TIMEOUT).send().await?;
        let (status, mut body): (_, Value) = (response.status(), response.json().await?);
        ensure!(status.is_success(), "the WebDriver command {path:?} failed: {}", body["value"]["message"]);
        Ok(body["value"].take())
    }

    pub async fn open_url(&self, url: &str) -> Result<()> {
        self.send_command("/url", json!({ "url": url })).await.map(drop)
    }

    pub async fn evaluate_expression(&self, expression: &str) -> Result<Value> {
        self.send_command("/execute/sync", json!({ "script": format!("return {expression}"), "args": [] })).await
    }

    /// Returns the text that is displayed.
    pub async fn read_text(&self) -> Result<String> {
        Ok(serde_json::from_value(self.evaluate_expression("document.body.innerText").await?)?)
    }

    /// Waits until the page displays all of `expected_texts`, in this order.
    pub async fn wait_for_texts(&self, expected_texts: &[&str]) -> Result<()> {
        wait_until("the page", TIMEOUT, async || {
            let text = self.read_text().await?;
            let find_next = |rest, expected| Some(str::split_once(rest, expected)?.1);
            let is_shown = expected_texts.iter().copied().try_fold(text.as_str(), find_next).is_some();
            ensure!(is_shown, "the page lacks {expected_texts:?}: {text}");
            Ok(true)
        })
        .await
    }

    /// `keys` can contain WebDriver's code points for special keys.
    pub async fn press_keys(&self, keys: &str) -> Result<()> {
        let actions =
            keys.chars().flat_map(|key| ["keyDown", "keyUp"].map(|kind| json!({ "type": kind, "value": key })));
        let source = json!({ "type": "key", "id": "keyboard", "actions": actions.collect::<Vec<_>>() });
        self.send_command("/actions", json!({ "actions": [source] })).await.map(drop)
    }

    pub async fn tap_element(&self, selector: &str) -> Result<()> {
        let locate = format!(
            "(element => (element.scrollIntoView({{ block: 'center' }}), element.getBoundingClientRect()))\
             (document.querySelector({selector:?}))"
        );
        let bounds = self.evaluate_expression(&locate).await?;
        let [x, y] = ["x", "y"].map(|axis| bounds[axis].as_f64().unwrap() as u32 + 5);
        let actions = json!([
            { "type": "pointerMove", "x": x, "y": y },
            { "type": "pointerDown", "button": 0 },
            { "type": "pointerUp", "button": 0 },
        ]);
        let source =
            json!({ "type": "pointer", "id": "finger", "parameters": { "pointerType": "touch" }, "actions": actions });
        self.send_command("/actions", json!({ "actions": [source] })).await.map(drop)
    }

    async fn send_element_command(&self, selector: &str, command: &str, body: Value) -> Result<()> {
        let element = self.send_command("/element", json!({ "using": "css selector", "value": selector })).await?;
        let id = element.as_object().and_then(|element| element.values().next()?.as_str()).context("no element ID")?;
        self.send_command(&format!("/element/{id}/{command}"), body).await.map(drop)
    }

    /// Unlike a tap, this waits for a navigation, and does not depend on the layout.
    pub async fn click_element(&self, selector: &str) -> Result<()> {
        let is_present =
            async || Ok(self.evaluate_expression(&format!("!!document.querySelector({selector:?})")).await? == true);
        wait_until(selector, TIMEOUT, is_present).await?;
        let url = self.evaluate_expression(&format!("document.querySelector({selector:?}).href")).await?;
        match url.as_str() {
            Some(url) => self.open_url(url).await,
            None => self.evaluate_expression(&format!("document.querySelector({selector:?}).click()")).await.map(drop),
        }
    }

    /// Replaces the text of a field, or the path of a file field. `text` can contain code points for special keys.
    pub async fn enter_text(&self, selector: &str, text: &str) -> Result<()> {
        self.send_element_command(selector, "clear", json!({})).await?;
        self.send_element_command(selector, "value", json!({ "text": text })).await
    }

    /// Fails if the console has a warning or an error, such as a blocked resource.
    pub async fn check_console(&self) -> Result<()> {
        let messages = self.send_command("/se/log", json!({ "type": "browser" })).await?;
        ensure!(messages == json!([]), "the browser's console has {messages}");
        Ok(())
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        if let Some(group) = self.driver.id().and_then(|id| Pid::from_raw(id as i32)) {
            _ = kill_process_group(group, Signal::KILL);
        }
    }
}
