.PHONY: demo

demo: programs
	@tools/demo.sh
