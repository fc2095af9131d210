# These tests need an image and a cross build, so only `make test-deployment` names them.
collect_ignore_glob = ["test_*.py"]
