# A joined file lost its second authority

**Found by** an independent test of security settings: `a-joined-authority-file-loses-its-second-half`.

**Cause.** The PEM parser passes over a certificate that does not start its line. After `cat`, that is one whose file had a byte-order mark, or followed a file with no last newline.

**Fix.** A file with more beginnings of certificates than were read is refused, with that cause.

**Test.** `tls::bad_files_leave_the_old_ones_in_use_and_no_key_reaches_the_log`.
