"""Tokens and certificates, good and bad, made from docs/operate/security.md with a library that the broker does not use.

An act is secured while `AUDIT_KEYS` names its folder. Otherwise `tls` and `hello` add nothing to a connection.
"""

import base64
import datetime
import functools
import hmac
import json
import os
import ssl
import time
from pathlib import Path

NODE_NAME = "runnel-node.invalid"
# Good clients' tokens run out several times in a run, but outlast the longest freeze.
LIFETIME, RENEW_AFTER = 20, 2
EVERYTHING = [{"action": "admin", "topic": "*", "prefix": ""}]
NOTHING = [{"action": "send", "topic": "nowhere", "prefix": ""}]
# In the bodies that logs and answers to strangers are searched for.
CANARY = b"canary-of-the-audit!!"


def folder():
    return Path(os.environ["AUDIT_KEYS"]) if "AUDIT_KEYS" in os.environ else None


def tls(certificate=None):
    """Trusts the cluster's authorities of now. `certificate` is a folder whose `node.pem` is shown."""
    return _context((folder() / "trusted.pem").read_text(), certificate) if folder() else None


@functools.cache
def _context(authorities, certificate):
    context = ssl.create_default_context(cadata=authorities)
    if certificate:
        context.load_cert_chain(certificate / "node.pem", certificate / "node.key")
    return context


def hello(subject):
    return {"access_token": token(subject)} if folder() else {}


def _encode(part):
    return base64.urlsafe_b64encode(part if isinstance(part, bytes) else json.dumps(part).encode()).rstrip(b"=")


@functools.cache
def _private_key(path):
    from cryptography.hazmat.primitives.serialization import load_pem_private_key

    return load_pem_private_key(path.read_bytes(), None)


def token(subject, grants=EVERYTHING, lifetime=LIFETIME, key=None, signer=None, **claims):
    """Names `key`, by default the current one, and is signed by `signer`, by default the same. None drops a claim."""
    key = key or (folder() / "current-key").read_text()
    header = {"typ": "JWT", "alg": "EdDSA", "kid": (folder() / f"{key}.id").read_text()}
    claims = {"sub": subject, "exp": int(time.time() + lifetime), "runnel": grants, **claims}
    signed = _encode(header) + b"." + _encode({name: value for name, value in claims.items() if value is not None})
    return (signed + b"." + _encode(_private_key(folder() / f"{signer or key}.pem").sign(signed))).decode()


def _with_algorithm(algorithm):
    """The two classic forgeries: no signature, and one whose secret is the public key."""
    header = {"typ": "JWT", "alg": algorithm, "kid": (folder() / "lasting.id").read_text()}
    signed = _encode(header) + b"." + token("thief").split(".")[1].encode()
    public = _private_key(folder() / "lasting.pem").public_key().public_bytes_raw()
    return (signed + b"." + _encode(b"" if algorithm == "none" else hmac.digest(public, signed, "sha256"))).decode()


def _widened():
    header, _, signature = token("thief", NOTHING).split(".")
    return ".".join((header, token("thief").split(".")[1], signature))


BAD_TOKENS = {
    "none": lambda: "",
    "garbage": lambda: "not.a.token",
    "expired": lambda: token("thief", lifetime=-3),
    "no grants": lambda: token("thief", []),
    "endless": lambda: token("thief", exp=None),
    "early": lambda: token("thief", lifetime=7200, nbf=int(time.time()) + 3600),
    "other audience": lambda: token("thief", aud="another"),
    "foreign key": lambda: token("thief", key="foreign"),
    "forged": lambda: token("thief", signer="foreign"),
    "widened": _widened,
    "unsigned": lambda: _with_algorithm("none"),
    "symmetric": lambda: _with_algorithm("HS256"),
}


def issue(target, authority, names, days=1):
    """Makes a folder like a node's, signed by the authority in that folder. It has expired if `days` is negative."""
    from cryptography import x509
    from cryptography.hazmat.primitives import hashes, serialization
    from cryptography.hazmat.primitives.asymmetric import ec

    signer = serialization.load_pem_private_key((authority / "ca.key").read_bytes(), None)
    trusted = x509.load_pem_x509_certificates((authority / "ca.pem").read_bytes())
    issuer = next(each for each in trusted if each.public_key() == signer.public_key())
    key, today = ec.generate_private_key(ec.SECP256R1()), datetime.datetime.now(datetime.UTC)
    subject = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, NODE_NAME)])
    times = today - datetime.timedelta(2), today + datetime.timedelta(days)
    uses = [x509.ExtendedKeyUsageOID.CLIENT_AUTH, x509.ExtendedKeyUsageOID.SERVER_AUTH]
    certificate = (
        x509.CertificateBuilder(issuer.subject, subject, key.public_key(), x509.random_serial_number(), *times)
        .add_extension(x509.SubjectAlternativeName([x509.DNSName(name) for name in names]), False)
        .add_extension(x509.ExtendedKeyUsage(uses), False)
        .sign(signer, hashes.SHA256() if isinstance(signer, ec.EllipticCurvePrivateKey) else None)
    )
    pem, plain = serialization.Encoding.PEM, serialization.NoEncryption()
    target.mkdir()
    (target / "node.pem").write_bytes(certificate.public_bytes(pem))
    (target / "node.key").write_bytes(key.private_bytes(pem, serialization.PrivateFormat.PKCS8, plain))
    return target
