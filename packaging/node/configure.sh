[ -d /etc/larkspur ] || echo "To start a node, see: sudo larkspur-node-setup --help"
