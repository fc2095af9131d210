# A treasurer transfers money out of a frozen account

Found by an independent tester (a model), operators' tools. The exemption from the freeze was meant for the administrator, and preceded the roles. An issued key now gets `account_frozen`.
Test: `AccessControlTest.OnlyTheAdministratorTransfersFromFrozenAccount`.
