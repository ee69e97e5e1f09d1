// Verification of a segment against its record in the catalog.
#pragma once

#include "tape/mount.h"

namespace fta::tape {

// Fails with `corrupt` unless `header` describes `segment`.
Status check_header(const FileHeader& header, const catalog::Segment& segment);

// As read_payload, starting at the header.
Status read_segment(const ByteSource& source, const catalog::Segment& segment, const ByteSink& sink);

inline Status discard_bytes(std::string_view /*data*/) { return {}; }

// Reports a failed read of `segment` to the catalog, and returns an error if the mount must end. Wrong data counts
// against the copy only if the drive can still read the label; this moves the head.
Status report_read_failure(Mount& mount, const catalog::Segment& segment, const Error& error);

}  // namespace fta::tape
