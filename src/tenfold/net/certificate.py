"""The X.509 wrapping that TLS demands around a server's Ed25519 key.

The certificate is a pure function of the public key, so a client compares bytes and parses nothing. Its own
signature is blank: trust comes from the roster, and TLS 1.3 makes the server prove that it has the key.
"""

import base64

from tenfold.format.crypto import SIGNATURE_BYTES, Signer


def _der(tag: int, *parts: bytes) -> bytes:
    body = b"".join(parts)
    return bytes([tag, len(body)] if len(body) < 0x80 else [tag, 0x81, len(body)]) + body


_ED25519 = _der(0x30, _der(0x06, b"\x2b\x65\x70"))
_NAME = _der(0x30, _der(0x31, _der(0x30, _der(0x06, b"\x55\x04\x03"), _der(0x0C, b"tenfold"))))
_ALWAYS = _der(0x30, _der(0x17, b"700101000000Z"), _der(0x18, b"99991231235959Z"))


def certificate(key: bytes) -> bytes:
    public = _der(0x30, _ED25519, _der(0x03, b"\0", key))
    signed = _der(0x30, _der(0x02, b"\1"), _ED25519, _NAME, _ALWAYS, _NAME, public)
    return _der(0x30, signed, _ED25519, _der(0x03, bytes(1 + SIGNATURE_BYTES)))


def pem(signer: Signer) -> bytes:
    """The certificate and the private key, as OpenSSL reads them."""
    private = _der(0x30, _der(0x02, b"\0"), _ED25519, _der(0x04, _der(0x04, signer.seed)))
    return b"".join(
        b"-----BEGIN %s-----\n%s-----END %s-----\n" % (label, base64.encodebytes(body), label)
        for label, body in ((b"CERTIFICATE", certificate(signer.key)), (b"PRIVATE KEY", private))
    )
