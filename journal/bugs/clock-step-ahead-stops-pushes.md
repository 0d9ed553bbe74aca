# Pushes without proofs showed nothing after the clock was set ahead

- **Found by** a model-run test of push, which corrected a suspended phone's slow clock by two days.
- **Cause.** The estimated hour had no prepared admission, so the wake-up ended without a connection. It took the push's time only after a step back.
- **Fix.** It also takes that time if only the push's hour has an admission and it may not prove. The first view then corrects the estimate.
- **Cost.** A push that really is that late opens one connection in vain.
- **Test.** `phone_whose_clock_was_set_ahead_during_its_sleep_uses_the_admission_of_the_push`.
