# One liar could drop a council, and a read then gave an older version

**Found by** a review of the limits, which listed it as beyond three liars. A view that dropped a council was believed with no signature.

**How it showed.** In the simulator, a grid of 14 admits 12 more. A liar has the new council named, by eight honest signers, and keeps that to itself. Four holders and the newcomers are cut off, the rest replace a holder, and the file is saved.
The cut-off servers are then shown a view with only the new council, which any server or member can do. They are a poll of that, and a new device reads the version before.

**Cause.** `View.merged` keeps the higher oldest council, and `certificates.believe` checked only councils that were new. An honest server passes the drop on together with all that it has learned from the old council. A liar leaves that out.

**Fix.** A council has a stage, which its certificate covers. A view whose oldest council is only *named* is refused. To sign that it may serve *alone*, an endorser publishes the view to both councils, and again if it has learned anything.
So the new council has everything before anyone can show the drop. `model/dropping.py` searches every order for councils of three and five, and fails without the certificate, without the old council, or without the second publication.

| Other design | Why not |
|---|---|
| The certificate lists the bids that the view must have | Eight must sign the same list while the view keeps rising, and views grow by half a kilobyte |
| Nobody believes a drop without publishing it themselves | A device that begins from the founders' view could never get past a council that is gone |
| A section of the roster says from which generation on a drop needs a certificate | It needs rules for catching up, successions and approvals. A stage that is signed needs none |

**Cost.** It needs the feature `protocol-7`, since 0.8.0 cannot check or keep the stage. A hand-over takes eight more signatures, with one or two publications each, and eight servers must be up to end it as well as to begin it. Views keep their size, as the second certificate replaces the first.

**Left.** A council that was named before `protocol-7` has no stage, because stored views must stay valid. A liar that has kept such a certificate can use it until its group's next hand-over, and after that only on a device that knows no later view.

**Tests.** `simulation/test_dropped_councils.py`, `protocol/test_dropping_model.py`
