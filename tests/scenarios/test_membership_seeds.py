"""The simulated membership tests that have failed on seeds other than their own.

Each runs on other seeds until one fails, because every change of the trace moves the failures.
"""

import os
import subprocess

import pytest

from harness.fault_test import assert_no_bug
from harness.programs import PROGRAM_DIRECTORY

pytestmark = pytest.mark.slow

TEST_PROGRAM = PROGRAM_DIRECTORY.parent / "test/membership_sim_test"
SEED_OFFSETS = range(100, 20_100, 100)
FIXED_FILTERS = [
    "RelayedNodeTest.DeadNodeIsEvictedWhileItsRelaysRestart",
    "*/KeptConnectionTest.NewStatefulNatIsNoticedWithinAMinute/*",
    "*/OneWayTest.OutboundFiltersOfFewSiblingsMakeNoMemberRelayed/*",
    "*/OneWayTest.MemberThatCannotDialKnowsItUntilItCan/*",
    "*/OneWayTest.MemberThatOnlyHalfOfItsSiblingsCanDialBecomesRelayed/*",
    "FailureReportTest.KilledRelayedNodeIsEvictedWithoutTheSectionCallingItsRelays",
    "BusyNodeTest.NodesOnCongestedLinksEvictNoHealthyPeer",
    "PartitionTest.AllNodesKeepTheirRanksAlthoughDialsTimeOutAfterTheHealing",
]
KNOWN_BUG_FILTERS = [
    "*/MassFailureTest.SeventyPercentOfTheNodesAreOutWithinOneMinute/*",
    "LateAnswerTest.StoppedPeerIsOutWithinOneMinuteWhileDialsOfLivePeersTimeOut",
    "LateAnswerTest.StarvationOfThreePeersDelaysNoEvictionOfOthers",
    "*/SubnetWitnessTest.DirectNodeDetectsNatAfterItHasContactedAllExternalNodes/*",
    "*/InitialNodeTest.NodesThatStartTogetherAreExactWithinSeconds/*",
]


@pytest.mark.parametrize(
    "test_filter",
    FIXED_FILTERS + [pytest.param(name, marks=pytest.mark.known_bug) for name in KNOWN_BUG_FILTERS],
)
def test_membership_holds_on_other_seeds(test_filter: str) -> None:
    for offset in SEED_OFFSETS:
        process = subprocess.run(
            [TEST_PROGRAM, f"--gtest_filter={test_filter}"],
            env={**os.environ, "LARKSPUR_SEED_OFFSET": str(offset)},
            capture_output=True,
            text=True,
        )
        # A crash, or a filter that matches nothing, is not the known bug.
        assert process.returncode in (0, 1) and "[ RUN      ]" in process.stdout, process.stderr
        assert_no_bug(process.returncode != 0, f"fails with LARKSPUR_SEED_OFFSET={offset}")
