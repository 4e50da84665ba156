# Backups that leave the machine

A backup was a local directory with the node's private keys in plain text. Nothing scheduled it, and nothing showed that it was missing.

| Option | Verdict |
| --- | --- |
| A tar stream in age's format, through `pyrage` | Chosen. The machine holds only a public key, the format detects truncation, and `age -d` with `tar -x` opens it without this product |
| An own chunked AES-GCM format on `cryptography` | Only considered. It saves a dependency, and adds a cryptographic format to review |
| A passphrase | Only considered. The timer would need the secret on the machine that it protects |
| Uploading to S3 directly | Only considered. A shell command covers every store |

**The metric must not report a backup that never arrived.** With `backup - | uploader`, the command cannot know the uploader's result. So the unit uses `--pipe-to`,
which records the time only after an exit code of 0. The reverse matters too: if the copy fails, age still ends its stream correctly, and the uploader would replace
the last good archive with a truncated one. The uploader is therefore killed before its input closes.

**The copy is staged in the data directory,** because a consistent copy of a running log may need several attempts, which a stream cannot take back.
Snapshot files are immutable, so they are hard links there, and the node's disk needs no room for a second store.

**An archive is not signed.** Whoever has the public key can write one, so extraction accepts only plain files below its directory. A signature by the node's key was
only considered: after the loss of a machine there is no trusted copy of the certificate beside the archive's own.

Not run: the systemd units themselves (a test runs their command line). `promtool test rules` fired the alert for a region, an operator and the aggregators, and not for a region with one fresh backup.
