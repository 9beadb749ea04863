"""No rule for certificates both stops councillors who hold nothing, and lets a group outlast a storm."""

from model.councillors import RULES, has_cure, is_live, is_safe


def test_each_rule_is_unsafe_or_stalls():
    found = {name: (is_safe(rule, 21), is_live(rule, 21, 1)) for name, rule in RULES.items()}
    assert found == {
        "any four": (False, True),
        "any eight": (False, True),
        "any fifteen": (True, False),
        "four holders": (True, False),
    }


def test_above_fourteen_no_rule_serves_a_device_that_has_missed_one_replacement():
    assert is_live(RULES["four holders"], 21, 0)
    assert [size for size in range(11, 22) if has_cure(size, 1)] == [11, 12, 13, 14]
