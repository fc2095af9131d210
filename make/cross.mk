.PHONY: client-windows client-macos test-windows

# The client for another system, in build/windows or build/macos, as a program and as an archive.
client-windows client-macos: client-%: packages-cross
	JOBS=$(JOBS) tools/cross/build_client.sh $*

# The client's system tests, with larkspur.exe under Wine against a Linux network.
test-windows: client-windows release packages-test packages-wine
	JOBS=$(JOBS) tools/cross/test_windows.sh
