#include "routing/group_finder.hpp"
