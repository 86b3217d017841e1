/**
 * What identifies a process and its data directory: the {@code IdentityRecord} on disk, the {@code MemberList} that a blank {@code Candidate} receives, and the {@code Progress} by which peers recognize an old disk.
 */
@NullMarked
package dev.tessaline.core.node.identity;

import org.jspecify.annotations.NullMarked;
