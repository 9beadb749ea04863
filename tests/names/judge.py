"""What must hold between the surveys before and after some commands that have raced.

Their order is unknown. So the judge works out every place at which each file or directory *may* have been, by the
commands that may have applied. A command that said "not applied" is not among those, so it explains no change.
"""

from collections import Counter, defaultdict

from tenfold.client.directory.entry import State
from tenfold.format.caps import WriteCap
from tests.names.commands import MOVES

REMOVALS = "rm", "rmdir", "rm-aside", "rm-r", "final"
MAKINGS = "create", "create-by-cap", "mkdir"


class Judge:
    def __init__(self, before, commands, after, may_expire, is_due, *, copies=False):
        """`may_expire` has the lines that the trash need keep no longer. With `is_due`, its entries may come back."""
        self.before, self.after, self.may_expire, self.is_due = before, after, may_expire, is_due
        self.commands = [command for command in commands if command.may_apply]
        self.all_commands, self.at = commands, defaultdict(set)
        for one in before.found:
            self.at[one.place].add(one.who)
        for command in self.of(*MAKINGS):
            self.at[command.place].add(command.line)
        for command in self.of(*MOVES, "ln") * len(commands):
            self.at[command.target_place] |= self.at[command.place]
        places = [(command.target_place, command.place) for command in self.of("mv-onto", "mv-f")]
        places += [(command.place, command.target_place) for command in self.of("rm-aside")]
        self.replacements = {(old, new) for one, other in places for old in self.at[one] for new in self.at[other]}
        """Pairs of a file and one that may have taken its name."""
        self.replaced = {old for old, _ in self.replacements}
        self.copied = self.reached_by(*MOVES) if copies else set()
        self.alive = {one.who for one in before.found if one.entry.counted}

    def faults(self, handed):
        for check in self.losses, self.inventions, self.names, self.effects, self.readers, self.unsharings:
            yield from check()
        yield from self.final_removals()
        yield from self.caps(handed)

    # ---- What may have happened ----

    def of(self, *verbs):
        return [command for command in self.commands if command.verb in verbs]

    def under(self, *places):
        found = {who for place in places for who in self.at[place]}
        while more := {who for (above, _), there in self.at.items() if above in found for who in there} - found:
            found |= more
        return found

    def reached_by(self, *verbs):
        return self.under(*(command.place for command in self.of(*verbs)))

    def is_alone(self, command):
        """Whether nothing else can have changed the names that it concerns."""
        names = {*command.path, *command.target}
        others = [one for one in self.of(*MOVES, *REMOVALS, *MAKINGS, "ln", "restore") if one is not command]
        return not self.is_due and not any(
            names & {*one.path[-1:], *one.target[-1:]} or one.verb == "restore" for one in others
        )

    # ---- Checks ----

    def losses(self):
        confirmed = {(one.landed_in or one.line, one.line) for one in self.commands if one.is_done and saves(one)}
        ended = self.reached_by("final", "rm-aside") | self.under(*(one.target_place for one in self.of("mv-onto")))
        ended |= {one.who for one in self.before.found} - self.alive
        had = self.before.lines | self.before.expiring | confirmed
        for who, line in had - self.after.lines - self.after.expiring - self.may_expire:
            if who not in ended:
                yield "lost", f"{line} of {who}"

    def removed_links(self):
        """If there was room for copies, a hard link that is still in the trash still has its content."""
        had = {one.entry.name for one in self.before.found if one.entry.trash.copy_key and one.lines}
        for one in self.after.found:
            if one.entry.name in had and not one.lines:
                yield "removed link lost", one

    def inventions(self):
        possible = {(one.landed_in or one.line, one.line) for one in self.commands if saves(one)}
        possible |= {(name, name) for one in self.of("restore") for name in " ".join(one.path[:-1]).split()}
        for who, line in self.after.lines - self.before.lines - self.before.expiring - possible:
            yield "appeared", f"{line} in {who}"
        for one in self.after.found:
            if one.lines and len({*one.lines}) < len(one.lines):
                yield "applied twice", one

    def names(self):
        before, after = ({(one.place, one.who) for one in seen.named} for seen in (self.before, self.after))
        taken = self.reached_by(*REMOVALS, *MOVES) | self.replaced
        for place, who in before - after:
            if who not in taken:
                yield "name gone", place
        for place, who in after - before:
            if (self.of("restore") and who == place[1]) or (who, who) in self.before.expiring - self.before.lines:
                continue
            may_come = self.is_due or self.of("restore") or who in self.reached_by(*MOVES, *MAKINGS, "ln")
            if who and not (may_come and who in self.at[place]):
                yield "name came", place
        had = Counter([*(one.who for one in self.before.found), *self.before.on_their_way])
        for who, count in Counter(one.who for one in self.after.found if is_file(one)).items():
            links = sum(who in self.at[command.place] for command in self.of("ln"))
            is_copied = self.of("rm-aside") or any(one.verb == "mv-f" for one in self.all_commands)
            copies = len(self.of(*MOVES)) * (who in self.copied)
            if who and count > (max(1, had[who]) + links) * (1 + copies) and not is_copied:
                yield "doubled", who
        counted = Counter(
            (one.entry.cap, one.entry.register and one.entry.token) for one in self.after.found if one.entry.counted
        )
        for one in self.after.found:
            if one.entry.counted and counted[one.entry.cap, one.entry.register and one.entry.token] > 1:
                yield "owned twice", one
        for one in self.after.named:
            if not isinstance(one.entry.cap, WriteCap):
                continue  # An unsharing has made it of a removed hard link that led out of the tree.
            if not one.lines:
                yield "dead name", one
            elif not one.entry.counted:
                yield "only a link", one

    def effects(self):
        before, after = ({one.path: one.who for one in seen.named} for seen in (self.before, self.after))
        for command in self.commands:
            if not (command.is_done and self.is_alone(command)):
                continue
            was, now, arrived = before.get(command.path), after.get(command.path), after.get(command.target)
            if command.verb in MOVES:
                holds = was and arrived == was and (not now or before.get(command.target) == was)
            elif command.verb in REMOVALS:
                holds = was and not now
            else:
                holds = {"ln": was == now == arrived, "create": now == command.line, "restore": now}.get(
                    command.verb, 1
                )
            if not holds:
                yield "no effect", command

    def readers(self):
        written = {one.path: one.lines for one in self.after.named}
        unmade = {one.path for one in self.after.named if one.entry.state is State.NEW}
        for path, _ in written.items() ^ self.after.read_only.items():
            if path not in unmade:
                yield "reader differs", path

    def unsharings(self):
        """What was under the path all along has no cap that it had before."""
        changed = {name for one in self.of(*MOVES, *REMOVALS, "restore") for name in (*one.path[-1:], *one.target[-1:])}
        for command in self.of("unshare"):
            if not command.is_done or changed & {*command.path}:
                continue
            path, found = command.path, self.before.found
            outside = self.under(*(one.place for one in self.of(*MOVES) if not is_under(one.target, path)))
            outside |= self.reached_by("ln") | {one.who for one in found if not is_under(one.path, path)}
            if any(is_under(path, one.path) and one.is_removed for one in found):  # Another tree has had this path.
                outside |= {one.who for one in found if one.is_removed}
            for one in found:
                is_inside = is_under(one.path, path) and one.entry.counted and one.who not in outside
                if is_inside and self.shown_by(one.entry) - outside:
                    yield "cap outlives unshare", one

    def final_removals(self):
        kept = self.reached_by(*MOVES, "ln", "restore") | self.replaced
        for command in self.of("final"):
            if command.is_done and self.is_alone(command):
                outside = kept | {one.who for one in self.before.found if not is_under(one.path, command.path)}
                outside |= {one.who for one in self.before.found if one.is_removed}
                for one in self.before.named:
                    if one.who not in outside and one.entry.counted and self.shown_by(one.entry):
                        yield "cap outlives final removal", one

    def caps(self, handed):
        """One that was handed out shows its file, or one that has replaced it, just as the name does."""
        found, contents = self.before.found, {one.lines for one in self.after.found}
        linked = self.reached_by("ln") | {one.who for one in found if one.entry.register}
        unshared = self.under(*(one.place for one in self.all_commands if one.verb == "unshare"))
        may_end = self.reached_by("final", "unshare") | (self.replaced & (linked | unshared))
        may_end |= {who for who, _ in self.may_expire} | {one.who for one in found if one.entry.next_cap}
        lasting = {cap for one in (self.before.named if self.is_due else found) for cap in one.entry.caps}
        for cap in (cap for cap in handed if not cap.directory):
            was, now = self.before.shown[cap], self.after.shown[cap]
            heirs = {*(was or ())[:1]}
            for _ in self.replacements:
                heirs |= {new for old, new in self.replacements if old in heirs}
            if now and now[0] not in heirs:
                yield "cap gained", f"that of {handed[cap]} shows {now}"
            elif now and now not in contents and not self.after.hidden:
                yield "cap and name differ", f"that of {handed[cap]} shows {now}"
            elif was and not now and cap in lasting and was[0] in self.alive and not heirs & may_end:
                yield "cap ended", f"that of {handed[cap]}, which showed {was}"

    def shown_by(self, entry):
        return {(*lines, "")[0] for cap in entry.caps if (lines := self.after.shown[cap]) is not None}


def saves(command):
    return command.verb in (*MAKINGS, "append", "append-by-cap")


def is_file(found):
    return found.entry.counted and not found.entry.cap.directory


def is_under(path, top):
    return path[: len(top)] == top
