# The resume command of one card saved another

**Found by:** an independent tester (a model), plain use.

**Symptom:** Two cards of one label were copied for different `--into` directories, and interrupted. The first one's command
uploaded the second, with SAFE TO ERASE.

**Cause:** The newest record of the path was taken, whatever its destination.

**Fix:** A card resumes only for the destination for which it is pending. If a command has several pending cards, it resumes all,
each as a source with its own verdict.

**Considered:** An option that names the card would leave the typed command ambiguous.

**Tests:** `tests/faults/client/test_resume_command_saves_its_own_card.py`; `CopiedCardTest.CardResumesOnlyForItsDestination`,
`OneCommandResumesEachOfItsCards`, `SecondDestinationLeavesTheFirstUnfinished`, `LinkToVanishedMountPointResumes`.
