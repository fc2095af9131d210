.PHONY: package

# Writes one .deb per program to build/release/packages/.
package: programs packages-package
	cpack --config build/release/CPackConfig.cmake
