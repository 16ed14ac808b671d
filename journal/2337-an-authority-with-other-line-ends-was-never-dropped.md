# An authority with other line ends was never dropped

**Found by** an independent test of security settings: `a-crlf-authority-is-never-dropped`.

**Cause.** `certs drop-old-authority` cut `ca.pem` after an end line with a line feed. With CRLF it found none, kept every authority, and reported success.

**Fix.** It cuts after the end marker itself, which every certificate that the parser accepts must have. The `certs` commands also write through symbolic links now, as in [2330](2330-a-withdrawn-key-stayed-valid.md).

**Test.** `tls::certificates_and_the_authority_rotate_under_traffic`.
