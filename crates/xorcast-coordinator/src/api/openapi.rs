//! Derives the OpenAPI document from the route table and the handlers' signatures, so that it cannot lag behind them.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::handler::Handler;
use axum::http::{HeaderMap, Method, Uri};
use axum::routing::{MethodRouter, on};
use axum::{Extension, Json};
use schemars::generate::SchemaSettings;
use schemars::{JsonSchema, SchemaGenerator};
use serde_json::{Value, json};
use xorcast_api::{ErrorBody, IDEMPOTENCY_KEY_HEADER, UploadQuery, UploadResult};
use xorcast_config::ClusterConfig;

use super::body::BoundedList;
use super::committer::Committer;
use super::error::HttpError;
use crate::context::Context;

pub const OPENAPI_PATH: &str = "/v1/openapi.json";

/// A handler with its method.
pub struct Endpoint {
    pub router: MethodRouter<Arc<Context>>,
    /// The method, the handler's type name, and what adds its arguments and its result to an operation.
    description: Option<(Method, &'static str, Describe)>,
}

type Describe = fn(&mut Value, &mut SchemaGenerator);

/// Returns an endpoint that the document omits, because only servers, browsers or Prometheus call it.
pub fn omit_endpoint(router: MethodRouter<Arc<Context>>) -> Endpoint {
    Endpoint { router, description: None }
}

macro_rules! define_methods {
    ($($name:ident => $method:ident),*) => {$(
        pub fn $name<H: Handler<T, Arc<Context>> + Signature<A>, T: 'static, A>(handler: H) -> Endpoint {
            let router = on(axum::routing::MethodFilter::$method, handler);
            Endpoint { router, description: Some((Method::$method, std::any::type_name::<H>(), H::describe_signature)) }
        }
    )*};
}

define_methods!(get => GET, post => POST, put => PUT, patch => PATCH, delete => DELETE);

/// A function with the arguments `A`.
pub trait Signature<A> {
    fn describe_signature(operation: &mut Value, schemas: &mut SchemaGenerator);
}

macro_rules! implement_signatures {
    () => {};
    ($first:ident $($other:ident)*) => {
        impl<F: FnOnce($first, $($other),*) -> R, R: Future<Output: Output>, $first: Input, $($other: Input),*>
            Signature<($first, $($other),*)> for F
        {
            fn describe_signature(operation: &mut Value, schemas: &mut SchemaGenerator) {
                $first::describe_input(operation, schemas);
                $($other::describe_input(operation, schemas);)*
                operation["responses"]["200"] = json!({"description": "Success", "content": R::Output::describe_content(schemas)});
            }
        }
        implement_signatures!($($other)*);
    };
}

implement_signatures!(A1 A2 A3 A4 A5 A6);

/// A handler's argument.
pub trait Input {
    fn describe_input(_operation: &mut Value, _schemas: &mut SchemaGenerator) {}
}

/// A request's or a response's body.
pub trait Output {
    fn describe_content(schemas: &mut SchemaGenerator) -> Value;
}

fn add_parameter(operation: &mut Value, parameter: Value) {
    operation["parameters"].as_array_mut().into_iter().for_each(|parameters| parameters.push(parameter.clone()));
}

impl<T> Input for State<T> {}
impl<T> Input for Extension<T> {}
/// The path's template has the parameter.
impl<T> Input for Path<T> {}
impl Input for HeaderMap {}
impl Input for Uri {}

impl Input for Committer {
    fn describe_input(operation: &mut Value, _: &mut SchemaGenerator) {
        add_parameter(operation, json!({"name": IDEMPOTENCY_KEY_HEADER, "in": "header", "schema": {"type": "string"}}));
    }
}

impl<T: JsonSchema> Input for Query<T> {
    fn describe_input(operation: &mut Value, schemas: &mut SchemaGenerator) {
        let schema = T::json_schema(schemas).to_value();
        for (name, property) in schema["properties"].as_object().into_iter().flatten() {
            let is_required = schema["required"].as_array().is_some_and(|names| names.contains(&json!(name)));
            add_parameter(operation, json!({"name": name, "in": "query", "required": is_required, "schema": property}));
        }
    }
}

fn add_body<T: Output>(operation: &mut Value, schemas: &mut SchemaGenerator) {
    operation["requestBody"] = json!({"required": true, "content": T::describe_content(schemas)});
}

impl<T: JsonSchema> Input for Json<T> {
    fn describe_input(operation: &mut Value, schemas: &mut SchemaGenerator) {
        add_body::<Self>(operation, schemas);
    }
}

impl Input for String {
    fn describe_input(operation: &mut Value, schemas: &mut SchemaGenerator) {
        add_body::<Self>(operation, schemas);
    }
}

impl Input for Bytes {
    fn describe_input(operation: &mut Value, schemas: &mut SchemaGenerator) {
        add_body::<Vec<u8>>(operation, schemas);
    }
}

impl<T: JsonSchema> Output for Json<T> {
    fn describe_content(schemas: &mut SchemaGenerator) -> Value {
        json!({"application/json": {"schema": schemas.subschema_for::<T>()}})
    }
}

impl Output for String {
    fn describe_content(_: &mut SchemaGenerator) -> Value {
        json!({"text/plain": {"schema": {"type": "string"}}})
    }
}

impl Output for Vec<u8> {
    fn describe_content(_: &mut SchemaGenerator) -> Value {
        json!({"application/octet-stream": {"schema": {"type": "string", "format": "binary"}}})
    }
}

impl<T: Output> Output for Result<T, HttpError> {
    fn describe_content(schemas: &mut SchemaGenerator) -> Value {
        T::describe_content(schemas)
    }
}

impl<T: JsonSchema, const MAX_LENGTH: usize> JsonSchema for BoundedList<T, MAX_LENGTH> {
    fn schema_name() -> std::borrow::Cow<'static, str> {
        Vec::<T>::schema_name()
    }

    fn inline_schema() -> bool {
        true
    }

    fn json_schema(schemas: &mut SchemaGenerator) -> schemars::Schema {
        schemars::json_schema!({"type": "array", "items": schemas.subschema_for::<T>(), "maxItems": MAX_LENGTH})
    }
}

pub struct DocumentBuilder {
    paths: Value,
    schemas: SchemaGenerator,
}

impl DocumentBuilder {
    /// The document starts with the origins' endpoint for publishing.
    pub fn new() -> Self {
        let settings =
            SchemaSettings::draft2020_12().with(|settings| settings.definitions_path = "/components/schemas".into());
        let mut builder = Self { paths: json!({}), schemas: settings.into_generator() };
        async fn publish_body(_: Committer, _: Query<UploadQuery>, _: Bytes) -> Json<UploadResult> {
            unreachable!("an origin has the handler")
        }
        builder.add_operation(xorcast_api::PUBLICATIONS_PATH, &put(publish_body), "editor");
        builder
    }

    pub fn add_operation(&mut self, path: &str, endpoint: &Endpoint, scope: &str) {
        let Some((method, type_name, describe_signature)) = &endpoint.description else { return };
        let parameter_names = path.split('/').filter_map(|segment| segment.strip_prefix('{')?.strip_suffix('}'));
        let describe_parameter =
            |name| json!({"name": name, "in": "path", "required": true, "schema": {"type": "string"}});
        let error = json!({"description": "Error", "content": Json::<ErrorBody>::describe_content(&mut self.schemas)});
        let mut operation = json!({
            "operationId": type_name.rsplit("::").next(),
            "description": format!("Requires a token with the scope `{scope}`."),
            "parameters": Vec::from_iter(parameter_names.map(describe_parameter)),
            "responses": {"default": error},
        });
        describe_signature(&mut operation, &mut self.schemas);
        self.paths[path][method.as_str().to_lowercase()] = operation;
    }

    /// Returns a function of the configuration, which has the servers' addresses.
    pub fn finish_document(mut self) -> impl Fn(&ClusterConfig) -> Value + Clone {
        let document = Arc::new(json!({
            "openapi": "3.1.0",
            "info": {"title": "xorcast", "version": env!("CARGO_PKG_VERSION")},
            "security": [{"token": []}],
            "paths": self.paths,
            "components": {
                "schemas": self.schemas.take_definitions(true),
                "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
            },
        }));
        move |config| {
            let list_servers = |role| {
                config.list_http_addresses(role).iter().map(|address| json!({"url": address.format_url("")})).collect()
            };
            let mut document = Value::clone(&document);
            document["servers"] = list_servers(xorcast_config::ServerRole::Coordinator);
            document["paths"][xorcast_api::PUBLICATIONS_PATH]["servers"] =
                list_servers(xorcast_config::ServerRole::Origin);
            document
        }
    }
}
