# Suspicions about the queue that showed no loss

Independent testers (models) raised these from reading.

- **Stored `std::hash` values.** A program with another standard library computes other fingerprints. A watch then takes its files
  again, and its update finds them in the project. That costs a read, and loses nothing.
- **A hung share.** Each watch of it blocks one or two of the daemon's 24 threads, so a dozen such watches can stop the jobs and the
  pages until the share answers. This is neither reproduced nor fixed. A bound on the watches' threads would stop the other watches sooner.
- **Halving for funds evades `--max-total`.** That error occurs only while the balance is at most the limit, so the halves together spend no more than the limit
  until the next deposit.
