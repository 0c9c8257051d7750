"""A company's certificate authority, OpenID Connect issuer and LDAP directory, all real."""

import base64
import json
import shutil
import socket
import subprocess
import time
from pathlib import Path
from typing import Any

import jwt
from cryptography.hazmat.primitives.asymmetric import ec, rsa

from harness.program import ROOT, wait_until
from harness.site import free_hosts

SLAPD = shutil.which("slapd", path="/usr/sbin")
SUFFIX = "dc=example,dc=org"
MANAGER = f"cn=manager,{SUFFIX}"


def _openssl(*arguments: object) -> None:
    subprocess.run(["openssl", *map(str, arguments)], check=True, capture_output=True)


class Authority:
    def __init__(self, folder: Path):
        folder.mkdir(parents=True, exist_ok=True)
        self.certificate, self._key = folder / "company.crt", folder / "company.key"
        self._request(self.certificate, self._key, "Company", 3650)

    @staticmethod
    def _request(certificate: Path, key: Path, name: str, days: int, *more: object) -> None:
        _openssl(
            *("req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", f"/CN={name}"),
            *("-days", days, "-out", certificate, "-keyout", key, *more),
        )
        key.chmod(0o600)

    def certify(self, stem: Path, names: str = "IP:127.0.0.1", days: int = 365) -> None:
        """Writes STEM.crt and STEM.key, good only for a server, as companies make them."""
        self._request(
            *(stem.with_suffix(".crt"), stem.with_suffix(".key"), "server", days),
            *("-CA", self.certificate, "-CAkey", self._key, "-addext", f"subjectAltName={names}"),
            *("-addext", "extendedKeyUsage=serverAuth", "-addext", "basicConstraints=CA:FALSE"),
        )


class _Server:
    def __init__(self, folder: Path, authority: Authority):
        folder.mkdir(parents=True)
        authority.certify(folder / "server")
        self.folder, self.address = folder, free_hosts(1)
        self.port = int(self.address.split(":")[1])
        self.process: subprocess.Popen[bytes] | None = None

    def _start(self, *command: object) -> None:
        with (self.folder / "log").open("ab") as log:
            self.process = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log)

        def listens() -> bool:
            assert self.process and self.process.poll() is None, (self.folder / "log").read_text()
            socket.create_connection(("127.0.0.1", self.port)).close()
            return True

        wait_until(listens, "the server")

    def stop(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()


class Issuer(_Server):
    def __init__(self, folder: Path, authority: Authority):
        super().__init__(folder, authority)
        self.url = f"https://{self.address}"
        self.redirects: list[str] = []
        self.keys: dict[str, Any] = {
            "first": rsa.generate_private_key(65537, 2048),
            "curve": ec.generate_private_key(ec.SECP256R1()),
        }
        self.set_people({})

    def set_people(self, groups_by_name: dict[str, list[str]]) -> None:
        (self.folder / "people.new").write_text(json.dumps(groups_by_name))
        (self.folder / "people.new").rename(self.folder / "people.json")

    def start(self) -> None:
        keys = [self._jwk_of(key) | {"kid": name} for name, key in self.keys.items()]
        described = {"url": self.url, "redirects": self.redirects, "keys": keys}
        (self.folder / "issuer.json").write_text(json.dumps(described))
        self._start("node", ROOT / "tests/harness/issuer/serve.mjs", self.folder)

    @staticmethod
    def _jwk_of(key: Any) -> dict[str, str]:
        def spelled(number: int, size: int = 0) -> str:
            whole = number.to_bytes(size or (number.bit_length() + 7) // 8, "big")
            return base64.urlsafe_b64encode(whole).decode().rstrip("=")

        own = key.private_numbers()
        public = own.public_numbers
        if isinstance(key, ec.EllipticCurvePrivateKey):
            parts = {"x": public.x, "y": public.y, "d": own.private_value}
            return {"kty": "EC", "crv": "P-256"} | {k: spelled(v, 32) for k, v in parts.items()}
        parts = {"n": public.n, "e": public.e, "d": own.d, "p": own.p, "q": own.q}
        parts |= {"dp": own.dmp1, "dq": own.dmq1, "qi": own.iqmp}
        return {"kty": "RSA"} | {name: spelled(number) for name, number in parts.items()}

    def token(
        self, name: str, groups: Any, signed: dict[str, Any] | None = None, **changes: Any
    ) -> str:
        """As the issuer gives it. A claim that is changed to None is left out."""
        now = int(time.time())
        claims = {"iss": self.url, "aud": "weir", "iat": now, "exp": now + 3600}
        claims |= {"preferred_username": name, "groups": groups} | changes
        how = {"kid": "first", "algorithm": "RS256"} | (signed or {})
        return jwt.encode(
            {claim: value for claim, value in claims.items() if value is not None},
            how["key"] if "key" in how else self.keys[how["kid"]],
            how["algorithm"],
            {"kid": how["kid"]},
        )


class Directory(_Server):
    """Its port takes StartTLS, and the next one TLS."""

    def __init__(self, folder: Path, authority: Authority):
        super().__init__(folder, authority)
        self.plain_url = f"ldap://{self.address}"
        self.url = f"ldaps://127.0.0.1:{self.port + 1}"
        (folder / "db").mkdir()
        (folder / "password").write_text("managers-secret\n")
        (folder / "password").chmod(0o600)
        (folder / "slapd.conf").write_text(
            "".join(f"include /etc/ldap/schema/{n}.schema\n" for n in ("core", "cosine"))
            + "modulepath /usr/lib/ldap\nmoduleload back_mdb\nmoduleload ppolicy\n"
            "allow bind_anon_dn\n"
            f"TLSCertificateFile {folder}/server.crt\nTLSCertificateKeyFile {folder}/server.key\n"
            f'database mdb\nsuffix "{SUFFIX}"\nrootdn "{MANAGER}"\nrootpw managers-secret\n'
            f'directory {folder}/db\noverlay ppolicy\nppolicy_default "cn=policy,{SUFFIX}"\n'
        )
        self.start()
        self._add(SUFFIX, objectClass="domain")
        policy = ("objectClass: pwdPolicy", "pwdAttribute: userPassword", "pwdLockout: TRUE")
        self._add(f"cn=policy,{SUFFIX}", *policy, objectClass="device")
        for unit in ("people", "groups"):
            self._add(f"ou={unit},{SUFFIX}", objectClass="organizationalUnit")

    def start(self) -> None:
        config = self.folder / "slapd.conf"
        self._start(SLAPD, "-d", "stats", "-f", config, "-h", f"{self.url} {self.plain_url}")

    def _apply(self, dn: str, *lines: str) -> None:
        subprocess.run(
            ["ldapmodify", "-x", "-H", self.plain_url, "-D", MANAGER, "-w", "managers-secret"],
            input="\n".join([f"dn: {dn}", *lines, ""]).encode(),
            check=True,
            capture_output=True,
        )

    def _add(self, dn: str, *lines: str, **values: str) -> None:
        coded = (f"{k}:: {base64.b64encode(v.encode()).decode()}" for k, v in values.items())
        self._apply(dn, "changetype: add", *lines, *coded)

    @staticmethod
    def dn_of(name: str) -> str:
        return "uid=" + "".join(f"\\{byte:02x}" for byte in name.encode()) + f",ou=people,{SUFFIX}"

    def add_person(self, name: str, password: str) -> None:
        kinds = ("objectClass: account", "objectClass: extensibleObject")
        self._add(self.dn_of(name), *kinds, userPassword=password)

    def add_group(self, group: str) -> None:
        self._add(f"cn={group},ou=groups,{SUFFIX}", objectClass="groupOfNames", member=MANAGER)

    def change_group(self, group: str, verb: str, name: str) -> None:
        """`verb` is add or delete."""
        change = ("changetype: modify", f"{verb}: member", f"member: {self.dn_of(name)}")
        self._apply(f"cn={group},ou=groups,{SUFFIX}", *change)

    def disable(self, name: str) -> None:
        change = ("changetype: modify", "add: pwdEndTime", "pwdEndTime: 20200101000000Z")
        self._apply(self.dn_of(name), *change)

    def remove(self, name: str) -> None:
        self._apply(self.dn_of(name), "changetype: delete")
