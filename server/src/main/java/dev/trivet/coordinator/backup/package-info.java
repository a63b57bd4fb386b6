/**
 * Drives backups and restores. A backup is a manifest and one object for each section of its
 * snapshot. Sections never change and the manifest is written last, so no backup can harm another.
 */
package dev.trivet.coordinator.backup;
