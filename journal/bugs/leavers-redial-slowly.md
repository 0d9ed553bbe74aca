# Two departed relays took up to a minute to link after a partition

Found by a model's reading of the code, during [a related fix](removed-holder-lets-offender-escape.md).

**Symptom.** If only leavers held an offender's two shares, the slash could come later than 30 s after the heal.

**Cause.** Every relay dialed a departed one only every 30 to 60 s, because most have stopped. A running leaver dials the relays that stay
every 2 s, but nobody did that between two leavers.

**Fix.** A departed relay dials every relay at the usual rate.

**Cost.** While it runs, it dials each stopped leaver every 1 to 2 s.

**Test.** `only_a_relay_that_stays_redials_a_departed_one_slowly` fails without the fix.
