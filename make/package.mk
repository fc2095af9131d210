.PHONY: package image arm64-programs test-deployment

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

# Runs the image's programs, and the arm64 packages under QEMU. Needs root.
test-deployment: packages-test
	$(MAKE) image
	$(MAKE) package ARCH=arm64
	$(PYTHON) -m pytest -q tests/deployment/test_deployment.py
