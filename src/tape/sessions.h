// What a drive does in each kind of mount. Precondition: the tape is loaded, validated by BeginMount and checked.
#pragma once

#include "tape/mount.h"

namespace fta::tape {

// Labels the tape if its generation is new and discards its unrecorded tail. A write mount then appends claimed files.
Status run_write_session(Mount& mount);

Status run_read_session(Mount& mount);
// Sends each segment whose rewrite waits for a recall to the write mount that claims it, one at a time.
Status run_stream_session(Mount& mount);
Status run_verify_session(Mount& mount);

}  // namespace fta::tape
