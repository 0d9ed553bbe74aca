//! Files in `send` and `listen`, and `selkie download`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use data_encoding::BASE64;
use indicatif::{HumanBytes, ProgressBar, ProgressStyle};
use selkie_client::{Attachment, Client, Error, MessageUid, OutgoingFile, SortKey, Upload, UploadState};
use serde_json::{Value, json};

use super::contact::find_chat;
use super::outages::report_outages;
use crate::home::Home;
use crate::output::{Output, escape_controls, print_notice, start_spinner};
use crate::timeout::{apply_timeout, parse_seconds};

/// The digits of a message's id that a line of text shows.
const SHORT_ID_DIGITS: usize = 8;
const HISTORY_PAGE_LENGTH: usize = 256;

#[derive(clap::Args)]
pub struct DownloadArguments {
    /// The channel or contact
    name: String,
    /// The id that `listen` or `chat` shows with the file, or its start [default: the chat's newest file]
    id: Option<String>,
    /// Selects one of several files with this id, by the `sort_key` that `history --json` prints
    #[arg(long, value_name = "KEY", requires = "id")]
    sort_key: Option<SortKey>,
    /// Where to save the file. It replaces nothing there
    #[arg(long, value_name = "DIR", default_value = ".")]
    download_dir: PathBuf,
    /// Stop waiting after this long. The same command then continues the download
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    timeout: Option<std::time::Duration>,
}

pub async fn download_file(arguments: DownloadArguments, home: &Home, output: Output) -> Result<()> {
    let client = home.open_client()?;
    find_chat(&client, &arguments.name).await?;
    let download = async {
        let id_prefix = arguments.id.as_deref().unwrap_or_default().trim().to_lowercase();
        let find_file = || find_attachment(&client, &arguments.name, &id_prefix, arguments.sort_key);
        let mut found = find_file()?.filter(|_| !id_prefix.is_empty());
        if found.is_none() {
            client.wait_until_caught_up().await?;
            found = find_file()?;
        }
        let Some((id, attachment)) = found else {
            let condition = arguments.id.as_ref().map(|id| format!(" with the id {id:?}")).unwrap_or_default();
            bail!("{:?} has no file{condition}", arguments.name);
        };
        let (download_id, spinner) =
            (client.start_download(&attachment, &arguments.download_dir)?, start_spinner("Fetching"));
        let get_progress =
            || client.get_download(download_id).map(|download| (download.transferred_bytes, download.total_bytes));
        let path = tokio::select! {
            path = client.wait_for_download(download_id) => path?,
            never = show_progress(&client, &spinner, get_progress) => never,
        };
        Ok((id, attachment, path))
    };
    let (id, attachment, path) = apply_timeout(arguments.timeout, report_outages(&client, download)).await??;
    let (_, json) = describe_attachment(id, &attachment, Some(Ok(&path)));
    Ok(output.print_result(escape_controls(&path.to_string_lossy()), json)?)
}

/// Returns the file of the chat `name` whose message's id starts with `id_prefix`, or without a prefix the newest. It fails if
/// several match, because any writer can reuse an id.
fn find_attachment(
    client: &Client,
    name: &str,
    id_prefix: &str,
    sort_key: Option<SortKey>,
) -> Result<Option<(MessageUid, Attachment)>> {
    let (mut entries, mut files) = (client.list_history(name, HISTORY_PAGE_LENGTH)?, Vec::new());
    while let Some(first) = entries.first().filter(|_| files.is_empty() || !id_prefix.is_empty()) {
        let matching = entries.iter().rev().filter(|entry| {
            entry.id.to_string().starts_with(id_prefix)
                && sort_key.is_none_or(|sort_key| sort_key.tiebreak == entry.sort_key.tiebreak)
        });
        files.extend(matching.filter_map(|entry| Some((entry.id, Attachment::from_payload(&entry.payload)?))));
        entries = client.list_history_before(name, first.cursor, HISTORY_PAGE_LENGTH)?;
    }
    if files.len() > 1 && !id_prefix.is_empty() {
        bail!(
            "{name:?} has {} files whose id starts with {id_prefix:?}: give the whole id, and `--sort-key` if a writer has reused it",
            files.len()
        );
    }
    Ok(files.into_iter().next())
}

/// Queues the file at `path`, with the media type that its extension suggests.
pub fn send_file(
    client: &Client,
    name: &str,
    path: &Path,
    caption: Vec<u8>,
) -> Result<selkie_client::Result<MessageUid>> {
    let caption = String::from_utf8(caption).context("the caption is not UTF-8")?;
    let media_type = mime_guess::from_path(path).first_raw().map(String::from);
    Ok(client.send_file(name, &OutgoingFile { caption, media_type, ..OutgoingFile::new(path) }))
}

/// Shows the upload of the message `id`, if it has one, and says why the stores refuse it. It never returns.
pub async fn report_upload<T>(client: &Client, id: MessageUid, spinner: &ProgressBar) -> T {
    let has_reported = std::cell::Cell::new(false);
    show_progress(client, spinner, || {
        let upload = client.get_upload(id)?;
        if let UploadState::Deferred { detail } = upload.state
            && !has_reported.replace(true)
        {
            spinner.suspend(|| print_notice(format_args!("The relays do not take the file ({detail}); retrying")));
        }
        Ok((upload.transferred_bytes, upload.total_bytes))
    })
    .await
}

/// Fails if the message `id` had a file that was not sent. Says on standard error if relays can link the file's epochs.
pub fn check_upload(client: &Client, id: MessageUid) -> Result<()> {
    let Ok(Upload { state, links_epochs, .. }) = client.get_upload(id) else { return Ok(()) };
    if let UploadState::Failed { detail } = state {
        bail!(Error::UploadFailed(detail));
    }
    if links_epochs {
        print_notice("The network has too few relays to hide from them that this file's epochs have one sender");
    }
    Ok(())
}

/// Names those of the `pending` uploads that have failed on standard error, and removes all that have ended.
pub fn report_failed_uploads(client: &Client, pending: &mut Vec<Upload>) {
    pending.retain(|Upload { id, .. }| match client.get_upload(*id).map(|upload| upload.state) {
        Ok(UploadState::Pending | UploadState::Deferred { .. }) => true,
        Ok(UploadState::Failed { detail }) => {
            print_notice(format_args!(
                "The file of message {id} was not sent from this home: {}",
                escape_controls(&detail)
            ));
            false
        }
        _ => false,
    });
}

/// Makes `spinner` show the transferred and total bytes that `get_progress` returns. It never returns.
async fn show_progress<T>(
    client: &Client,
    spinner: &ProgressBar,
    get_progress: impl Fn() -> selkie_client::Result<(u64, u64)>,
) -> T {
    let mut changes = client.watch_changes();
    while let Ok((transferred_bytes, total_bytes)) = get_progress() {
        spinner.set_style(
            ProgressStyle::with_template("{spinner} {msg} {bytes} of {total_bytes}").expect("the template is valid"),
        );
        spinner.set_length(total_bytes);
        spinner.set_position(transferred_bytes);
        if changes.changed().await.is_err() {
            break;
        }
    }
    std::future::pending().await
}

/// Returns the file of the message `id` as unescaped text and as JSON. `download` is its path, or why it has none.
pub fn describe_attachment(
    id: MessageUid,
    attachment: &Attachment,
    download: Option<Result<&Path, &str>>,
) -> (String, Value) {
    let Attachment { file_name, media_type, caption, thumbnail, byte_count, .. } = attachment;
    let mut file = json!({ "name": file_name, "media_type": media_type, "bytes": byte_count });
    if !thumbnail.is_empty() {
        file["thumbnail_base64"] = BASE64.encode(thumbnail).into();
    }
    let (name, suffix) = match download {
        None => (file_name.clone(), format!("id {:.SHORT_ID_DIGITS$}", id.to_string())),
        Some(Ok(path)) => {
            file["path"] = path.to_string_lossy().into();
            (path.to_string_lossy().into(), "saved".into())
        }
        Some(Err(error)) => {
            file["error"] = error.into();
            (file_name.clone(), "lost".into())
        }
    };
    let text = format!("[file {name}, {}, {suffix}] {caption}", HumanBytes(*byte_count));
    (text.trim_end_matches(' ').into(), json!({ "id": id.to_string(), "text": caption, "file": file }))
}
