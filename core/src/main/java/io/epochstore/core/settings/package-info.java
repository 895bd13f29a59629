/** The cluster-wide settings that the map carries, with their units, defaults and text form. */
package io.epochstore.core.settings;
