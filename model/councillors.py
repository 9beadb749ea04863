"""Can any rule for certificates keep a group safe while at most three of its holders lie? `python -m model.councillors`

A device knows ten holders and a council. It is shown a later view, and sees only who has signed: so many of those
holders, and so many other councillors. It must refuse whatever three holders and all others could sign. It must accept
whatever those who are up can sign after a storm that the group is meant to outlast, which leaves four of its *present*
holders and a majority. Meanwhile some of the holders that the device knows may have been replaced, and gone for good.
"""

from itertools import product

from tenfold.format.chunks import TOTAL_SHARES
from tenfold.protocol.file.quorums import LIARS, READ_QUORUM
from tenfold.protocol.membership.quorum import majority
from tenfold.protocol.membership.view import Council

RULES = {
    "any four": lambda holders, others: holders + others >= 4,
    "any eight": lambda holders, others: holders + others >= 8,
    "any fifteen": lambda holders, others: holders + others >= 15,
    "four holders": lambda holders, others: holders >= 4,
}


def forgeries(size):
    return set(product(range(LIARS + 1), range(size - TOTAL_SHARES + 1)))


def survivors(size, replaced):
    """All that can sign, in each storm. Of the present holders, so many are unknown to the device as holders."""
    least, rest = majority(Council(0, (b"",) * size)), size - TOTAL_SHARES - replaced
    storms = product(range(TOTAL_SHARES - replaced + 1), range(replaced + 1), range(rest + 1))
    return {(old, new + others) for old, new, others in storms if READ_QUORUM <= old + new >= least - others}


def is_safe(rule, size):
    return not any(rule(*signers) for signers in forgeries(size))


def is_live(rule, size, replaced):
    return all(rule(*signers) for signers in survivors(size, replaced))


def has_cure(size, replaced):
    """Whether any rule at all is both."""
    return forgeries(size).isdisjoint(survivors(size, replaced))


if __name__ == "__main__":
    for size, (name, rule) in product((14, 21), RULES.items()):
        print(f"{size} councillors, {name}: safe {is_safe(rule, size)}, live {is_live(rule, size, 1)}")
    print("councils with a cure:", [size for size in range(11, 22) if has_cure(size, 1)])
