"""The properties that WsgiDAV lacks, and those that clients make up."""

from http import HTTPStatus
from typing import Any
from wsgiref.types import WSGIEnvironment
from xml.etree.ElementTree import Element

from wsgidav.xml_tools import etree, string_to_xml

from tenfold.client.api.usage import Usage
from tenfold.frontends.webdav.custom import Custom
from tenfold.frontends.webdav.errors import failure, translated
from tenfold.frontends.webdav.times import parse_date, parse_seconds
from tenfold.frontends.webdav.uploads import is_rclone

_QUOTA = {"{DAV:}quota-used-bytes": "used_bytes", "{DAV:}quota-available-bytes": "free_bytes"}
_CHECKSUMS = "{http://owncloud.org/ns}checksums"
_TIMES = {"{urn:schemas-microsoft-com:}Win32LastModifiedTime": parse_date, "{DAV:}lastmodified": parse_seconds}


class Properties:
    """Goes before WsgiDAV's resource class among a class's bases."""

    environ: WSGIEnvironment

    @property
    def custom(self) -> Custom:
        raise NotImplementedError

    def keep_custom(self, custom: Custom) -> None:
        raise NotImplementedError

    def usage(self) -> Usage | None:
        """None for the members of a listing."""
        raise NotImplementedError

    def set_time(self, mtime_ns: int) -> None:
        raise NotImplementedError

    def check_writable(self) -> None:
        raise NotImplementedError

    def get_properties(self, mode: str, *, name_list: list[str] | None = None) -> Any:
        """rclone asks for ownCloud's checksums exactly if it also goes by times. Otherwise it compares only sizes."""
        asks_for_times = name_list is None or "{DAV:}getlastmodified" in name_list
        if is_rclone(self.environ) and asks_for_times and _CHECKSUMS not in (name_list or ()):
            raise failure(HTTPStatus.FORBIDDEN, "set rclone's vendor to owncloud, or it skips edits that keep the size")
        return super().get_properties(mode, name_list=name_list)  # type: ignore[misc]

    def get_property_names(self, *, is_allprop: bool) -> list[str]:
        return [*super().get_property_names(is_allprop=is_allprop), *self.custom]  # type: ignore[misc]

    @translated()
    def get_property_value(self, name: str) -> Any:
        if name in self.custom:
            return string_to_xml(self.custom[name])
        if name in _QUOTA and (usage := self.usage()):  # Only on request: they are not among "all" properties.
            return str(getattr(usage, _QUOTA[name]))
        return super().get_property_value(name)  # type: ignore[misc]

    @translated()
    def set_property_value(self, name: str, value: Element | None, *, dry_run: bool = False) -> None:
        """WsgiDAV tries every change of a request with `dry_run` before it makes any."""
        self.check_writable()
        if name in _TIMES and value is not None:
            mtime_ns = _TIMES[name](value.text or "")
            if not dry_run:
                self.set_time(mtime_ns)
        elif name.startswith("{DAV:}"):
            raise failure(HTTPStatus.FORBIDDEN, "this property cannot be changed")
        elif not dry_run:
            others = {other: text for other, text in self.custom.items() if other != name}
            self.keep_custom(others if value is None else others | {name: etree.tostring(value)})
