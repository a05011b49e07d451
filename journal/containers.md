# A first start from secrets and empty volumes

## Problem

`init` writes each coordinator's first data, and an empty coordinator only joins a group that has a leader. Three pods with empty volumes therefore elected none. Yet they must not create a cluster whenever they are empty: after the loss of all volumes, that would serve an empty roster under the old certificates, and its first backup would become the latest.

## Options

| Option | Why not, or why |
| --- | --- |
| A chart value such as `newCluster: true` | It stays in the pod's specification until someone remembers to remove it. |
| The first data in a secret that expires after an hour | A loss within that hour starts empty, and a slow installation fails. |
| A hook that runs after the installation | Argo CD runs such a hook at each synchronization. |
| A call to the running, empty coordinator | It has locked its directory. A restore, which needs the same access, would remain impossible in a pod that is always restarted. |
| **The coordinator waits with its directory unlocked, and the operator runs `bootstrap` or `restore` in its pod** | Nothing that is stored outside the volume permits a new cluster. |

`bootstrap` writes only its own coordinator's data, as the sole voter, and the others join as learners. Writing all three would need one group ID in the secret, and a repeated command could then give a live group a voter that has forgotten its votes. It refuses while a peer listens, which is exactly when the empty coordinator would join by itself.

## What a second reader found

| Trigger | Result | Change |
| --- | --- | --- |
| The volumes are lost one after another. | Each empty coordinator finds a listening peer, starts, and creates its databases. Those passed for data at every later start, so none waited again, and `restore` asked to move a directory in an image without a shell. | `--wait-for-data` deletes the data of a member that has received no snapshot, unless a peer listens. A first attempt deleted only data without an identity, and missed a member that was admitted just before its leader was lost. |
| Two of three volumes are lost. | No leader, and `recover force` cannot lock the survivor's directory. The manual said that the others copy the data. | The manual runs the command in a copy of the pod. A chart value for it would stay in the specification. |
| `bootstrap` is repeated after a loss, as the notes of a reinstalled chart offer. | The empty cluster has the same authority, so its backups become the latest, and expire the real ones. | It refuses if the destination has a backup of that authority. |

## The image

`umoci` builds it from a directory in 10 lines of shell. A Go library would have added a registry client to the module for the same 22 MB archive.

Compose runs `up` and not three coordinators: on one host they share every failure, and edges on the host's network could not resolve their service names.
