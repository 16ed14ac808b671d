# A node took up another's certificate

**Found by** an independent test of security settings: `a-node-takes-up-another-s-certificate`.

**Cause.** A renewal was checked only for the name that all nodes share, so the wrong folder was taken up, and clients could not connect.

**Fix.** A running node refuses a certificate that lacks its advertised host, if the one in force has it. A start cannot check that, since clients may expect another name.

**Test.** `tls::a_node_does_not_take_up_another_node_s_certificate`.
