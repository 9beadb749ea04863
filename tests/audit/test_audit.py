"""A short audit, and proof on its record that every rule of the checker can fail."""

import os
import subprocess
import sys

import pytest

from tests.audit import checker
from tests.audit.doctoring import DOCTORINGS
from tests.audit.record import load


@pytest.mark.skipif(os.geteuid() != 0, reason="cutting servers off needs root")
@pytest.mark.timeout(900)
def test_a_short_audit_holds_and_doctored_records_do_not(tmp_path, pytestconfig):
    options = ["--seconds", "20", "--devices", "6", "--keep", "--scratch", tmp_path]
    subprocess.run([sys.executable, "-m", "tests.audit", "run", *options], cwd=pytestconfig.rootpath, check=True)
    [folder] = tmp_path.glob("*/record")
    for rule, doctor in DOCTORINGS:
        operations = load(folder)
        doctor(operations)
        assert rule in {violation.rule for violation in checker.check(operations)}, doctor.__name__


@pytest.mark.skipif(os.geteuid() != 0, reason="cutting servers off needs root")
def test_the_network_faults_do_what_they_say(pytestconfig):
    subprocess.run([sys.executable, "-m", "tests.audit.probes"], cwd=pytestconfig.rootpath, check=True)


def test_every_rule_has_a_doctored_record():
    assert {rule for rule, _ in DOCTORINGS} == set(checker.RULES)
