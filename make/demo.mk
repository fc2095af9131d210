.PHONY: demo

demo: release
	@tools/demo.sh
