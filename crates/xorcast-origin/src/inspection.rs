//! Reads what a file holds: at its upload, and again on request after a restart or a copy from another origin.

use std::io::{self, Read, Seek, SeekFrom};
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::HeaderMap;
use xorcast_coding::hash_encoding;
use xorcast_media::{MediaError, inspect_file};
use xorcast_net::Scope;
use xorcast_origin_client::{Inspection, InspectionQuery};
use xorcast_proto::{Hash, Manifest, MediaType};

use crate::clip_file::ContentReader;
use crate::context::Context;
use crate::http_error::{HttpError, parse_path_hash};
use crate::library::Library;
use crate::region::Region;
use crate::store_error::StoreError;
use crate::{lock_mutex, run_blocking};

pub async fn post_inspections(
    State(context): State<Arc<Context>>,
    headers: HeaderMap,
    Json(queries): Json<Vec<InspectionQuery>>,
) -> Result<Json<Vec<Inspection>>, HttpError> {
    let claims = context.access.authenticate_request(&headers)?;
    if claims.require_scope(Scope::Origin).is_err() {
        context.access.require_editor(claims).await?;
    }
    // The task outlasts the client's timeout.
    let task = tokio::spawn(async move {
        let mut inspections = Vec::new();
        for InspectionQuery { encoding_hash, named_type } in queries {
            inspections.push(
                match inspect_clip(&context.library, parse_path_hash(&encoding_hash)?, named_type).await {
                    Err(StoreError::Missing(_) | StoreError::Damaged(..)) => Inspection::Missing,
                    result => result?,
                },
            );
        }
        Ok(Json(inspections))
    });
    task.await.expect("an inspection does not panic")
}

async fn inspect_clip(
    library: &Arc<Library>,
    encoding_hash: Hash,
    named_type: MediaType,
) -> Result<Inspection, StoreError> {
    let cached = lock_mutex(&library.inspections).get(&encoding_hash).cloned();
    let needs_name =
        |inspection: &Inspection| inspection.get_facts().is_some_and(|facts| facts.depend_on_name(named_type));
    if let Some(inspection) = cached.filter(|inspection| !needs_name(inspection)) {
        return Ok(inspection);
    }
    let clip = library.get_local_clip(encoding_hash).await?;
    let (manifest, content) =
        (clip.file.manifest.clone(), library.allocate_content(clip.file.manifest.size_bytes).await?);
    let mut output = content.clone();
    run_blocking(move || {
        let mut reader = ContentReader::new(clip.file.clone());
        while let Some(chunk) = reader.read_chunk().map_err(|cause| clip.report_damage(cause))? {
            output.write_bytes(0, &chunk).map_err(StoreError::Scratch)?;
            output = output.skip_bytes(chunk.len() as u64);
        }
        Ok::<_, StoreError>(())
    })
    .await?;
    let inspection = inspect_content(&manifest, content.clone(), None).await?;
    lock_mutex(&library.inspections).insert(hash_encoding(&manifest), inspection.clone());
    if needs_name(&inspection) { inspect_content(&manifest, content, Some(named_type)).await } else { Ok(inspection) }
}

/// `content` has the published file of `manifest`.
pub async fn inspect_content(
    manifest: &Manifest,
    content: Region,
    named_type: Option<MediaType>,
) -> Result<Inspection, StoreError> {
    let (mut reader, geometry) =
        (RegionReader { content, size_bytes: manifest.size_bytes, position: 0 }, manifest.geometry);
    match run_blocking(move || inspect_file(&mut reader, named_type, geometry)).await {
        Ok((_, facts)) => Ok(Inspection::Facts(facts)),
        Err(MediaError::Read(cause)) if cause.kind() != io::ErrorKind::UnexpectedEof => Err(StoreError::Scratch(cause)),
        Err(cause) => Ok(Inspection::Invalid(cause.to_string())),
    }
}

struct RegionReader {
    content: Region,
    size_bytes: u64,
    position: u64,
}

impl Read for RegionReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.size_bytes.saturating_sub(self.position).min(buffer.len() as u64) as usize;
        if byte_count > 0 {
            self.content.read_bytes(self.position, &mut buffer[..byte_count])?;
        }
        self.position += byte_count as u64;
        Ok(byte_count)
    }
}

impl Seek for RegionReader {
    fn seek(&mut self, target: SeekFrom) -> io::Result<u64> {
        let (base, distance) = match target {
            SeekFrom::Start(position) => (position, 0),
            SeekFrom::Current(distance) => (self.position, distance),
            SeekFrom::End(distance) => (self.size_bytes, distance),
        };
        self.position = base.saturating_add_signed(distance);
        Ok(self.position)
    }
}
