/**
 * The text of the compiled `browser.ts`, for the routes to serve. A bundled server has no file to read it from, so
 * `tools/build.js` writes it into this module.
 */
export declare const BROWSER_JS: string;
