# `DELETE` of a request's URL released the pin of the listed URL

State: fixed

An independent model tester (media) deleted the URL of a console request. After a replacement, the listed URL that a player had read answered 404.

**Cause.** A `DELETE` of a plain `/versions/` URL released every kind of pin.

**Fix.** It releases only the console's pin.

**Test.** `editor::phone_catalog::delete_of_a_requests_url_keeps_the_pin_of_the_listed_url`.
