# One unreadable amount refused a whole OFX file

**Found by:** an independent tester (a model), reports.

**Symptom:** A balance row with the amount ".", or a fee of -12.500, kept every deposit from being credited.

**Cause:** The parser failed, although no balance depends on that amount.

**Fix:** It is a defect of its row, and a row with a minus sign is outgoing. An amount that was printed from a float is read, and so is a credit card statement with the end tag of the other kind.

**Tests:** `test_unreadable_ofx_amount_refuses_only_its_row`, `OfxTest.ReadsFloatsAndAWrongEndTag`.
