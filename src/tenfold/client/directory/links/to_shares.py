"""Links to what others share with the member by name, which is how that gets into their own synced folder.

Such a link names the share's alias and its owner, and takes the alias's cap whenever a path passes it. It does so only
in a private directory. In any other it would show the fresh key to people whom the owner never chose, or has removed.
"""

from collections.abc import Sequence
from contextlib import suppress
from functools import partial

from tenfold.client.directory.aliases import Aliases, is_top
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.stored.rows import Rows
from tenfold.errors import BadInputError, DeletedError, TenfoldError
from tenfold.format.crypto import KEY_BYTES


def mark_for(alias: Entry) -> bytes:
    """What a link to it has as `grant`. That opens nothing."""
    return alias.grant and alias.grant[-KEY_BYTES:] + alias.name.encode()


async def led_on(aliases: Aliases, root: str, above: Sequence[Entry], link: Entry) -> Entry:
    """The link as its share has it now. `above` leads from the alias `root` to its directory."""
    with suppress(BadInputError, DeletedError):
        alias = await aliases.entry(link.grant[KEY_BYTES:].decode(errors="replace"))
        if alias.cap and alias.cap != link.cap and mark_for(alias) == link.grant:
            top = await aliases.entry(root)
            if is_top(top) and not top.is_shared and not any(entry.may_be_known for entry in above[1:]):
                followed = link.leading_to(alias.cap).but(ids=alias.ids)
                await replace_unless_changed(Directory(aliases.directory.session, above[-1].write_cap), link, followed)
                return followed
    return link


async def replace_unless_changed(holder: Directory, old: Entry, new: Entry) -> None:
    with suppress(TenfoldError):  # Its next use reads the grant too.
        await holder.edit(partial(Rows.swap, key=old.name, change=lambda row: new if row == old else row))
