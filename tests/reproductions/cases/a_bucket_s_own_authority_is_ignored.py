"""A bucket's certificate comes from a private authority.

docs/operate/backups.md: a backup trusts it with AWS_CA_BUNDLE and not without, and a bundle that can't be used is refused with its cause.
"""

import os
import ssl
from datetime import UTC, datetime, timedelta
from ipaddress import ip_address
from pathlib import Path

from cluster import Cluster
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from s3 import PORT, Bucket
from verdict import judge

keys = {name: ec.generate_private_key(ec.SECP256R1()) for name in ("authority", "bucket")}


def certificate(name: str, extension: x509.ExtensionType) -> bytes:
    builder = x509.CertificateBuilder(
        issuer_name=x509.Name.from_rfc4514_string("CN=authority"),
        subject_name=x509.Name.from_rfc4514_string(f"CN={name}"),
        public_key=keys[name].public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=datetime.now(UTC) - timedelta(days=1),
        not_valid_after=datetime.now(UTC) + timedelta(days=1),
    )
    signed = builder.add_extension(extension, critical=False).sign(keys["authority"], hashes.SHA256())
    return signed.public_bytes(Encoding.PEM)


authority = certificate("authority", x509.BasicConstraints(ca=True, path_length=None))
Path("authority.pem").write_bytes(authority)
Path("empty.pem").touch()
Path("bucket.pem").write_bytes(
    certificate("bucket", x509.SubjectAlternativeName([x509.IPAddress(ip_address("127.0.0.1"))]))
    + keys["bucket"].private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
)
bucket, context = Bucket(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.load_cert_chain("bucket.pem")
plain = bucket.socket
bucket.socket = context.wrap_socket(plain.dup(), server_side=True)
os.environ["AWS_ENDPOINT_URL"] = f"https://127.0.0.1:{PORT}"
cluster = Cluster(1, shards=1)

for bundle, cause in ("", "certificate"), ("missing.pem", "AWS_CA_BUNDLE"), ("empty.pem", "AWS_CA_BUNDLE"):
    os.environ["AWS_CA_BUNDLE"] = bundle and os.path.abspath(bundle)
    backup = cluster.cli("backup", "--to", "s3://bucket/archive")
    if backup.returncode == 0 or cause not in backup.stderr:
        judge(False, f"With the bundle {bundle!r}, the backup said: {backup.stdout}{backup.stderr}")
os.environ["AWS_CA_BUNDLE"] = os.path.abspath("authority.pem")
backup = cluster.cli("backup", "--to", "s3://bucket/archive")
judge(backup.returncode == 0, f"With the right bundle, the backup said: {backup.stdout}{backup.stderr}")
