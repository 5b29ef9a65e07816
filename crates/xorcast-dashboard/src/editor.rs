//! The page on which staff publish, retitle and take down clips, and change the phase. It is the same for every reader:
//! `editor.js` fills it, with the token that the reader enters.

use maud::{Markup, html};

use crate::document::{PageKind, render_document};

const PHASES: [(&str, &str); 3] = [
    ("placement", "Ends the match. Phones fill their caches."),
    ("live", "Fans watch, and phones share."),
    ("closed", "New requests are refused."),
];

pub fn render_editor_page() -> String {
    let content = html! {
        noscript { p.alert.critical { strong { "This page needs JavaScript" } } }
        p #notice.alert role="status" hidden {}
        section #sign-in.dialog {
            h2 { "Sign in" }
            form.fields {
                label {
                    "Editor or operator token"
                    input #token type="password" required autocomplete="off";
                    small { "Such as the text of " code { "secrets/editor.token" } ". Only this tab keeps it." }
                }
                button.primary { "Sign in" }
            }
        }
        div #workspace.lists hidden {
            div.stack { (render_phases()) (render_publication_form()) }
            section {
                h2 { "Clips, newest first" }
                div.toolbar {
                    input #filter type="search" placeholder="Title or ID" aria-label="Filter by title or ID";
                    button #reload type="button" { "Reload" }
                    button #sign-out type="button" { "Sign out" }
                }
                ul #clips {}
                small #clip-count {}
            }
        }
        template #clip-template {
            li {
                div { bdi.clip-title {} small.clip-facts {} }
                button.retitle type="button" { "Retitle" }
                button.take-down.danger type="button" { "Take down" }
            }
        }
        dialog.dialog {
            form.fields method="dialog" {
                h2 #question {}
                p #consequence {}
                input #answer aria-labelledby="question";
                div.toolbar { button #confirm.primary value="yes" {} button #cancel value="" { "Cancel" } }
            }
        }
    };
    render_document("Clips and phase", &[], PageKind::Editor, &[], &content)
}

fn render_phases() -> Markup {
    html! {
        section {
            h2 { "Phase" }
            div #phases {
                @for (phase, effect) in PHASES {
                    button type="button" value=(phase) { b { (phase) } small { (effect) } }
                }
            }
            small #phase-note { "Changing the phase needs an operator token." }
        }
    }
}

fn render_publication_form() -> Markup {
    html! {
        section {
            h2 { "Publish a clip" }
            form #publication.fields {
                label { "Video file" input #file type="file" required; }
                label { "Title" input name="title"; }
                label { "ID" input #clip-id required; small { "The ID of a published clip replaces its video." } }
                details {
                    summary { "More options" }
                    div.fields {
                        label { "Embargoed until, in your time zone" input name="available_from" type="datetime-local"; }
                        label { "Expires at, in your time zone" input name="expires_at" type="datetime-local"; }
                        label { "Forecast weight" input name="forecast_weight" type="number" min="0" step="any"; }
                        label { "Duration, if the file states none" input name="duration" placeholder="M:SS"; }
                        label.check {
                            input name="allow_single_copy" type="checkbox" value="true";
                            span { "Accept a single copy" small { "Publishes while all but one of the origins are down." } }
                        }
                    }
                }
                button.primary { "Publish" }
                progress #upload-progress aria-label="Upload" hidden {}
            }
        }
    }
}
