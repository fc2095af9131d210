.PHONY: package image portable arm64-programs test-deployment

# ARCH=arm64 cross-builds.
PACKAGE_BUILD := build/$(if $(filter arm64,$(ARCH)),arm64,release)

build/arm64-sysroot/shlibs: tools/packages/build.txt | packages-arm64
	packaging/arm64/create_sysroot.sh $(@D)

arm64-programs: packages-build build/arm64-sysroot/shlibs
	cmake --preset release -B build/arm64 --toolchain packaging/arm64/toolchain.cmake \
	  -DBUILD_TESTING=OFF --log-level=WARNING
	cmake --build build/arm64 --parallel $(JOBS) --target programs

# Writes one .deb per program to $(PACKAGE_BUILD)/packages/.
package: $(if $(filter arm64,$(ARCH)),arm64-programs,programs) packages-package
	rm -rf $(PACKAGE_BUILD)/packages
	cpack --config $(PACKAGE_BUILD)/CPackConfig.cmake

# Writes an OCI image of the node and the client there too.
image: package packages-image
	packaging/create_image.sh $(PACKAGE_BUILD)/packages/larkspur.oci.tar \
	  $(PACKAGE_BUILD)/packages/larkspur_*.deb $(PACKAGE_BUILD)/packages/larkspur-node_*.deb

# Writes static programs to build/portable/bin, and an archive of them to build/portable.
portable: $(if $(filter arm64,$(ARCH)),arm64-programs,programs) packages-portable
	JOBS=$(JOBS) packaging/portable/build_libraries.sh $(or $(ARCH),amd64) $(PACKAGE_BUILD)/portable
	cmake --build $(PACKAGE_BUILD) --target portable
	packaging/portable/create_archive.sh $(or $(ARCH),amd64) $(PACKAGE_BUILD)

# Runs the image's programs, the arm64 packages under QEMU, and the portable programs. Needs root.
test-deployment: packages-test packages-deployment
	$(MAKE) portable ARCH=arm64
	$(MAKE) portable
	$(MAKE) image
	$(MAKE) package ARCH=arm64
	$(PYTHON) -m pytest -q tests/deployment/test_*.py
