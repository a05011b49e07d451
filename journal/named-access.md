# Named tokens, a proxy's users and the audit log

## Problem

Release 94e35a2e has two shared tokens. A new one needs a restart of every coordinator, and no change records who has made it.

## Tokens

| Subject | Option | Result |
| --- | --- | --- |
| Storage | A file that coordinators reload | Needs a copy to each machine, and nothing tells when a revocation has reached all. |
| | The catalog | Chosen. Every shard has it, and a recovery regains it from the others. |
| Check | The member's own copy | A token that `create` has just printed can be unknown to a follower, and a revoked one valid. |
| | A read barrier of its shard, and the own copy after 0.5 s | [A revoked token could still make changes](bugs/testops-1-lagging-member-accepts-revoked-token.md). |
| | A read barrier that must succeed | Chosen. Barriers are batched, and a query takes one anyway. Shared tokens take none. Only `status`, `/metrics` and the event stream use the own copy after 0.5 s, so that they work without a quorum. |
| | Ask the first shard | No query would work while that shard is down. |
| A cut-off shard | Refuse named tokens there | Dashboards would fail in the outage that they should show. |
| | `revoke` fails until the shard has the change | Chosen. |

A revoked token stays as a record, so that a delayed copy of its creation cannot revive it.

## The proxy

A header with the user's name proves nothing, since any client can send it. A list of the proxy's addresses fails behind a load balancer, and client certificates need a second authority. oauth2-proxy can already send the user with a fixed password as basic credentials, so that password is the proof. The test runs the real program, and shows that it replaces a forged `X-Forwarded-Groups`.

The proxy's cookie makes a form on another site an authenticated request, which bearer tokens never were. `http.CrossOriginProtection` refuses those.

## The audit log

| Option | Result |
| --- | --- |
| The API records each call after it | A crash between the two loses the entry, and a hedged call has two. |
| The entry is a field of the catalog's change | Chosen. The text is derived from the change, so joins and activations have entries too. |
| The catalog holds the entries | Every checkpoint would grow with a year of joins. The store has them under keys of their own. |

Each new entry deletes at most two expired ones. A range deletion by time would erase the log after one change under a clock that is years ahead.

A backup is recorded by the server before it sends, since a client could omit the call. It cannot require the entry: a shard must be backed up while the first one is lost.
