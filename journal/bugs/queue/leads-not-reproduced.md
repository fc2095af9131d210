# Suspicions about the queue that showed no loss

Independent testers (models) raised these from reading.

- **Stored `std::hash` values.** A program with another standard library computes other fingerprints. A watch then takes its files
  again, and its update finds them in the project. That costs a read, and loses nothing.
- **Halving for funds evades `--max-total`.** That error occurs only while the balance is at most the limit, so the halves together spend no more than the limit
  until the next deposit.
